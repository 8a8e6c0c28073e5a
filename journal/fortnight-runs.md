# The fortnight job at full size

## The question

One machine holds a fiftieth of the job. That leaves three questions that only several machines can answer:

1. Do 64 real workers keep a round as short as simulated while they read all the streams?
2. Which steps of the client, the join and the workers' memory grow with the size in a way that the fiftieth hides?
3. What do failures of real machines cost?

The smallest cluster that answers them is set by the logs. A machine has 32 GB of memory and a disk of about
200 MB/s, so about 24 machines of 8 cores are needed to serve them from the page cache. They also give each worker over 2
cores. A round writes about 2.7 GB in bursts of 5 GB/s, and a store machine moves 0.5 GB/s, so 12 further machines hold the run buckets.

## Method

All figures are measured unless marked, and dollars are computed at list prices. The 37 virtual machines (AMD EPYC, Zen 5) are joined by
user-space tunnels and share their hosts: during a run, up to 49% of a machine's CPU time was stolen. Kernels are compiled for AVX2, as in
the worker image. The streams (seed 20270111, 344 GB) are in 24 buckets, one per worker machine. The 12 run buckets are in memory file systems.

## The first run

Commit 259992a8, 64 shards on 64 workers of 2,048 MB, two merge levels and 128 rounds: **920 s and $2.81** (functions $1.89, requests $0.60,
storage $0.32). The simulator had given 593 s and $1.85 for one head on 1,769 MB. The counts of rows, duplicates, clicks and conversions equal the
generator's. The heads' calibrations are 0.957 and 0.986, and the click loss is 0.095669.

| Phase | Seconds | Finding |
| --- | --- | --- |
| Inspection | 35 | |
| Join | 130 | Simulated: 77. It downloads 187 GB, writes 70 GB and makes about 220,000 GETs. Four live workers were taken over, and the fleet waited 38 s for the repeated tasks |
| Rounds | 735 | The rows take only 152 s. A late round has 1.75 s of rows and 5.5 s of four serial hops, of 10 to 30 MB each. Each hop waits for the slowest of 48 to 64 workers |
| Evaluation | 13 | Every worker handed over during it, since its lifetime was ending |

So the answer to the first question is no: the median round took 5.7 s. The simulator gives all workers one speed, and a barrier on
real machines costs the difference between the median and the slowest one, four times a round.

Wrong guess: I first read the growth of the rounds' row counts in the log as the counts themselves, and reported nearly empty rounds.
They had 9M to 17M rows.

## One level and 40 shards

The later runs used new streams (seed 20270112) on 32 machines: 20 for the workers and the logs, 11 for 21 run buckets, and the client.
One of those buckets was on a disk, so that its machine could lose power. Few of these hosts were persistently slow, so the
comparison with the first run does not isolate any change.

At commit faf37766, the defaults chose 64 shards, for a projected $1.87. I cancelled that run after its join, which took 119 s,
and [changed the planner](planner.md). With `training.shard_count = 40`, the job took **776 s and $1.32** (functions $0.85, requests
$0.40, storage $0.07). About $0.2 of the difference from the first run is [accounting](round-costs.md): a deleted object is now billed for an hour.

| Step | Seconds per worker |
| --- | --- |
| Inspection, which is not billed | 33 |
| The join: scanning keys; owners and answers | 80; 48 |
| Training and encoding | 204 |
| Listing keys and building working sets | 16 |
| Uploading contributions; waiting for all of them | 27; 147 |
| Merging; checkpoints | 36; 14 |
| Uploading rows; waiting for them and downloading them | 47; 112 |

A worker used 390 s of CPU in 741 s. A full round moves 15 MB of contributions and 31 MB of rows in each direction, in four
transfers of which none overlaps training. That is 1.2 s of its 5.9 s at 78 MB/s. The slowest worker trains 1.35 times as long as the median one.

The goal of 6 minutes and $0.65 is out of reach of this design: the CPU time alone costs $0.45, and the requests $0.40. It would need
rounds that overlap the exchange with training, or fewer rows per response, and far fewer GETs.

## Machine faults

The same commit and fleet, with lifetimes of 240 s: **the same digest, in 855 s and for $1.56.** There were 181 invocations, of which 4
were lost. Each worker machine also serves logs, so its failure delays the readers too.

| Start, s | Fault | Slowest round nearby, s |
| --- | --- | --- |
| 80 | A worker machine is killed, and restarts after 5 s | The join took 1 s longer than without faults |
| 135 | One is paused for 10 s | In the same join |
| 300 | One is partitioned for 10 s | 15 |
| 370 | The store machine with the disk loses power, and restarts after 5 s | 10 |
| 430 | A worker machine has 200 Mbit/s for 40 s | 21 |
| 530 | One is killed, and restarts after 5 s | 23 |
| 585 | One is paused for 10 s | 17 |

## Default settings

At commit 31017e55, on the same machines and streams, the defaults chose that fleet: **723 s and $1.26**, with 25 s of inspection.
I had changed the planner after seeing its choice for these streams, so another seed has yet to confirm it. The click loss is 0.091050 with
[the rule for large shards](network-schedule.md), and was 0.091017 before. The busiest worker reached 1,564 MB, where about 1,490 are predicted. `fm` was not run on these rows.

## Three new seeds

At commit 4166192b, the defaults chose 36 workers and 96 rounds, and took **883, 888 and 915 s, for $1.35, $1.36 and $1.44.** The third run missed the deadline. All counts of rows,
duplicates, clicks and conversions equal the generator's. The runs took place at once, beside the Calder runs. The rise from 723 s may come from shared hosts, from the
smaller fleet or from the code, and no run separated these. The result of `fm` on the first streams was lost with its machine.
