# The sampled fortnight job at full size

[The cost of the main job](main-job-cost.md) has the questions. Every figure is one measured run, and dollars are list prices.

## The machines

The streams (seed 20270201, 345 GB) were on 22 machines of 8 cores, which also ran the workers with AVX2 kernels. The run's buckets were in the memory
of 8 further machines, and later of 16. **Other tenants took half of a worker machine's busy time:** 50% at the median during the baseline and
57% during the sampled run, and 21% to 77% by machine. Most machines also lost their page cache, so logs were read from disks of about 200 MB/s. So the times are
far longer than those of earlier runs, in which the baseline took 883 to 1,031 s, and only the ratios carry over. The later runs also pay an assumed 20 ms for each new connection.

## The runs

| Commit | Join | Training | Command, s | Bill, $ | Outcome |
| --- | --- | --- | --- | --- | --- |
| 4f0fb5a4, deadline 900 s | The same workers | 36 × 1,769 MB, 96 rounds | 1,355 | 2.00 | The baseline |
| 52725e3f | 128 × 1,280 MB | | | 0.86 | Cancelled after 189 s in the join. A negative root in the monitor crashed 11 workers, and one ran out of memory |
| 8cfe8519 | 200 × 1,280 MB | 24 workers, 78 rounds | | 1.27 | Cancelled in round 7. The join took 204 s, where 40 were planned |
| 17d4eda3, `workers.count = 64` | 60 × 1,024 MB | 24 × 2,048 MB, 51 rounds | **876** | **1.11** | A join worker ran out of memory, and the join continued on 1,536 MB |

Both finished runs have the generator's counts: 5,000,000,000 rows, 50,012,197 duplicates, 138,521,761 clicks and 15,811,659 conversions. The sampled
one trained on 1,543,071,492 rows at a mean rate of 0.29, and made 421,000 GETs instead of 1,050,000.

## Quality

`python -m benchmarks.true_loss` on 2M rows of the next day, as a share of the baseline's improvement:

| Head | All rows | Worst segment | Calibration; the baseline's | Largest rise of a segment's calibration error |
| --- | --- | --- | --- | --- |
| Clicks | 99.67% | 99.3% | 0.996; 0.992 | 0.015 |
| Conversions | 100.3% | 99.9% | 0.994; 0.987 | 0.009 |

That passes the bar, but clicks have little margin, whereas smaller jobs had over 100%. By the holdout's drawn labels, which are noisier, the click loss is
0.118381 against 0.118324, or 99.4%. The deep gain was not measured, because no `fm` ran on these rows.

## Where the time went

`python -m benchmarks.phase_table` for commit 17d4eda3. The inspection took another 32 s.

| Output | Phases | 50%, s | 90%, s | Last, s | In a task | Sending | Receiving or waiting | Starting, other or exited | The last worker's extra task time, s | Its extra sending, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join: keys | 1 | 110 | 157 | 254 | 55% | 4% | 5% | 37% | 150 | 0 |
| Join: replies, relays and answers | 3 | 23 | 31 | 40 | 34% | 5% | 64% | | 5 | 1 |
| Pulls | 4 | 4 | 6 | 8 | 1% | 7% | 31% | 61% | 0 | 0 |
| Contributions | 51 | 157 | 259 | 327 | 48% | 10% | 38% | 3% | 86 | 48 |
| Checkpoints | 3 | 11 | 20 | 31 | 15% | 54% | 32% | 0% | 3 | 15 |
| Merges and responses | 51 | 61 | 125 | 180 | 29% | 22% | 49% | 0% | 58 | 52 |
| Evaluation | 1 | 1 | 1 | 1 | 48% | 6% | 25% | 21% | 0 | 0 |
| **All** | 114 | **367** | **597** | **841** | 44% | 12% | 33% | 12% | 302 | 116 |

- The limit is 88 s for the 24 links that train to read the 165 GB of features, after about 8 s for 300 links to read the keys. The run took nine times as long.
- The long tail is 29% of the workers' time, and the time from the median to the last worker is 56%. Three indices were last in 43 of the 51 contributions.
  They could not leave their hosts, because each handover crashed its successor (see below).
- The baseline had 756, 1,043 and 1,307 s in the last row, and a tail of 20%.
- Small requests beside the run took 39 ms for a GET and 75 ms for a PUT at the median. The slowest 1% took 120 and 212 ms.

## What only these runs showed

1. **A wide join is billed for its slowest source.** On 200 workers, half of the keys were stored after 70 s and the last after 193 s. The owners then needed 4 s. Waiting and
   polling at that barrier cost $0.65 of $1.25, and 47 workers that only waited for a slow store were taken over, which loaded it further. The simulation on even hosts had
   predicted 39 s and $0.19. See [the join's cost](join-cost.md).
2. **A join worker of 1,024 MB ran out of memory** after takeovers, and the relaunch was taken for dead after 6.5 s.
3. **Every handover in the training crashed,** because a Boolean among the successor's durations failed the event's validation. The simulation had passed invocations as objects.

**Wrong guesses.** I took the stores' tunnels for the join's limit and doubled their number, which changed nothing. The disks of the log machines were the more likely cause. I also cancelled
the third run as stuck, a few seconds after its join had ended.
