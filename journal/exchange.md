# The exchange

## Problem

A textbook round at 300 workers costs $0.52 in requests. The fleet costs $0.0147 a second, so 8 ms
of a round's critical path cost as much as one more GET by every worker.

## Each lever by itself

Simulated Calder job with equal rounds (`python -m benchmarks.exchange_levers`), one seed, with one
lever turned off at a time. Dollars are computed at list prices. Rounds are the mean of 3 to 12.

| Turned off | Round | Requests of a round | Job | Bill |
| --- | --- | --- | --- | --- |
| Nothing | 2.19 s | $0.0135 | 31.9 s | $0.651 |
| Two levels | 5.22 s | $0.0852 | 75.3 s | $2.268 |
| Striping over 8 buckets | 8.22 s | $0.0244 | 110.2 s | $1.963 |
| Quantization | 7.53 s | $0.0148 | 97.4 s | $1.818 |
| Hedging | 3.16 s | $0.0161 | 41.9 s | $0.824 |
| Prefetch | 3.09 s | $0.0140 | 41.4 s | $0.794 |
| Fixed slots | 2.36 s | $0.0178 | 33.7 s | $0.723 |
| Polling one input at a time | 1.92 s | $0.0167 | 28.1 s | $0.647 |
| The predicted first attempt | 2.10 s | $0.0141 | 30.3 s | $0.632 |
| The launch tree | 2.13 s | $0.0136 | 30.0 s | $0.635 |

The last three were wrong guesses: each made the job slower. The launch tree stays, because a parent
learns of its children's deaths (`liveness.md`) and the client can leave after 17 requests.

Polling went in waves: poll one input, request the rest, poll one of the missing, and so on. Each
wave waited for its slowest request. These variants let every missing input poll by itself, at 144
shards:

| Variant | Round | Requests | Requests and functions |
| --- | --- | --- | --- |
| Waves | 2.24 s | $0.00540 | $0.02120 |
| Probe first, no prediction | 2.12 s | $0.00576 | $0.02070 |
| The same, interval growing with the number of missing inputs | 2.11 s | $0.00562 | $0.02050 |
| No probe in the merge phase, no prediction | 2.02 s | $0.00604 | $0.02032 |
| No probe in the merge phase, with prediction (chosen) | 2.11 s | $0.00552 | $0.02038 |
| No probe at all, with prediction | 2.05 s | $0.00590 | $0.02038 |

They are within 2% of each other. The chosen one has the fewest requests of the cheap ones, and it
probes whenever a wait is usually long.

## At full size

The first run took 55.9 s and $1.04, with 28 needless takeovers. Its timeline showed two causes.
Hashing had put up to three of the 18 bundles in one bucket, whose machine then sent 570 MB while
the commit's reads queued behind it. And workers that received the update a second late were taken
over, which gave their takers double work. Bundles are now spread evenly, and a worker whose death
would have been reported gets 1.5 s more. Together that gave 49.0, 44.8 and 47.1 s with one or two
extra invocations. The two changes were not measured apart.

At 96 shards on one machine, a third of the slices were uploaded twice: a worker makes only three
uploads a round, so its hedge delay adapted too slowly. Uploads now adapt five times as fast.

## Distance to the roofline

Round 6 of a full-size run, measured, against 78 MB/s, the median request latency and the median
worker's CPU time. A step ends when its last worker does.

| Step | Floor | Median worker ends | Last worker ends |
| --- | --- | --- | --- |
| Read 11 MB of deltas and apply them | 0.23 s | 0.37 s | 0.88 s |
| Train and encode | 0.94 s | 1.09 s | 1.59 s |
| Write 6 MB of contribution | 1.06 s | 1.26 s | 2.24 s |
| Read 6 MB, sum, write the partial sum | 1.25 s | 2.07 s | 3.34 s |
| Read, merge, write the slice | 1.37 s | 2.93 s | 3.85 s |
| Bundle and commit | 1.52 s | | 4.01 s |

The median worker is near the floor until the first barrier. The rest is the tail: the slowest of
300 CPUs, and the slowest of thousands of transfers between the emulator's machines, which the
simulator (2.2 s) does not have. Reading the logs, 17 s and $0.25, is hidden behind the rounds.
Round 1 ends after 9 s, of which 4.3 s are two cold starts, the kernels and page faults, and 2.5 s
the slowest start.

With the faster kernels (`training-kernel.md`), on another set of machines, computation fell from 9.5
to 6.7 s per worker, but the job took 52 s instead of 47. The median worker there got its bundles 0.4
to 1.6 s after the last one was written, and the commit's small reads from the same store machines
took up to 1.2 s. Store processes were 12% busy, so the machines' links are the likely cause. The two
versions did not run on the same machines, so a regression was not excluded.

They later ran side by side at a sixth of the size: 50 workers with two levels and 1.34 GB each, on 13
worker machines and 5 store machines. The newer code also had the changes of `cold-start.md` and the
last ones of `training-kernel.md`, and its rule has other constants for these 9.6M clicks.

| Code | Job | Median round | CPU seconds per worker | Extra invocations |
| --- | --- | --- | --- | --- |
| ed21c62, which had taken 47 s | 70.5, 68.1, 66.2 s | 4.8, 4.7, 5.0 s | 19.8, 19.2, 20.0 | 1, 1, 0 |
| f87bd26 | 53.8, 55.1, 52.8 s | 4.2, 4.1, 3.7 s | 11.9, 13.3, 13.0 | 5, 3, 2 |

So there is no regression at that size. These machines had one core per worker, which favors the code
with less CPU time. The full size was not repeated.

The goal of $0.012 of requests a round is below this exchange's floor. Its 920 PUTs and 16,000 GETs
cost $0.011, and the reads of the logs $0.0016. Six bundles instead of 18 would save a projected
$0.0014, but each would take longer to build and load a single store machine three times as much.

Not tried: applying bundles and training before the manifest arrives (about 0.1 s a round), and log
chunks of 16 MB ($0.01). The largest remaining lever is
the round count: 8 rounds took 36.7 s and $0.67, and cost 0.8 points of retained improvement.
