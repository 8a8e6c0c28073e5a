# Slow, dead and missing workers

[The baseline](real-speeds.md#the-baseline) has the cases and their cost at commit 4f0fb5a4. This file has what each costs now, and what stands in the way.

## The cases

Simulated with `python -m benchmarks.hard_cases` at commit ab6a192d, five seeds each. The planned fleet is that for a deadline of 360 s: 20 workers of 1,920 MB with slices of 361 MB, which take 113 s and
$0.120 for 32 rounds. The wide one has 300 workers, and takes 39 s and $0.70 for 10 rounds. Every run had the fault-free digest.

| Case | Time by seed | Worst | Bill by seed | Worst | Target |
| --- | --- | --- | --- | --- | --- |
| The recorded speeds | 1.20, 1.29, 1.31, 1.26, 1.33 | 1.33 | 1.26, 1.29, 1.39, 1.24, 1.30 | **1.39** | 1.35 |
| Every worker dies within 300 s | 2.93, 3.51, 2.39, 2.62, 3.52 | **3.52** | 2.56, 3.26, 2.14, 2.33, 2.97 | **3.26** | 1.6 |
| An unreported quota one below the fleet | 1.75, 1.76, 1.74, 1.75, 1.75 | 1.76 | 1.37, 1.38, 1.36, 1.37, 1.37 | **1.38** | 1.8 and 1.15 |
| Every worker dies within 900 s, of 300 | 1.39, 1.58, 1.99, 2.48, 2.01 | **2.48** | 1.26, 1.32, 1.97, 2.10, 1.64 | **2.10** | 1.6 |
| One worker at half speed, of 300 | 1.19, 1.18, 1.17, 1.17, 1.16 | **1.19** | 1.12, 1.12, 1.12, 1.11, 1.11 | **1.12** | 1.08 |
| One worker at half speed | 1.07 in all | 1.07 | 1.07 in all | 1.07 | 1.08 |
| 5% of the requests are 1 s late | 1.19, 1.18, 1.19, 1.19, 1.19 | 1.19 | 1.16, 1.15, 1.16, 1.16, 1.16 | 1.16 | 1.2 |

| Fault | Its round by seed, s | Worst | Target |
| --- | --- | --- | --- |
| One death | 15.8, 10.4, 13.3, 13.0, 13.0 | **12.5 s longer than the median round** | 5 s longer |
| An outage of 60 s | 64.3, 64.5, 64.9, 64.4, 64.3 | 64.9 s | 70 s |

Bold figures miss their target. **The multiples are not comparable with the baseline's,** whose fleet had 36 workers, slices of half the size and longer rounds. The simulation has also changed: a
worker's memory budget now follows from the simulated slices, and the first checkpoint omits the initial rows, as real ones do.

Ten rounds are too few for a spare, so the wide fleet keeps its slow worker. With 28 rounds it takes 1.12 times as long and costs 1.08 times as much (one seed). They also flatter its deaths, because a replacement repeats few merges.
On even hosts without faults, the warm-ups and the records of speeds add 2% to the bill (`benchmarks.real_speeds.worker_policies`, one seed).

### On real processes

Measured once each with `python -m benchmarks.real_speeds.emulated DIRECTORY --shard-count 6 --memory-mb 576 --parameter-count 16000000 --copy-count 30 --round-count 32 --seeds 0 1
--cases even recorded-speeds deaths quota`, on two cores of a busy machine. All runs had one digest. This job's slices are small, and its workers get more CPU with more memory, so every case is milder than at full size.

| Case | Seconds until the last version, by seed | Multiple | Bill, $ | What happened |
| --- | --- | --- | --- | --- |
| Even | 66, 58 | | 0.0114, 0.0112 | |
| The recorded speeds | 75, 64 | 1.13, 1.09 | 0.0120, 0.0114 | One spare, and none |
| Every worker dies within 300 s | 84, 56 | 1.28, 0.96 | 0.0125, 0.0107 | Two deaths, and none |
| A quota of 5 | 88, 80 | 1.33, 1.37 | 0.0126, 0.0121 | 3 workers of 1,280 MB from the 17th second |

In four of these runs, among them both even ones, a worker ran out of memory in the evaluation, for which `plan` had predicted 618 MB. Their bills include the launch of a larger fleet.

## Each change's gain

One seed each, unless a range is given.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| [Spares from a race](host-choice.md), against none | The recorded speeds, the seeds 5 to 9 | 1.31 to 1.74; 1.24 to 1.54 | 1.23 to 1.36; 1.25 to 1.35 |
| At most 5 candidates instead of 10: rejected | The same | | 1.23 to 1.38; 1.23 to 1.36 |
| A spare from 1.4 times the median instead of 1.25: rejected | The same | | 1.27 to 1.40; 1.24 to 1.38 |
| [A smaller fleet](capacity.md) | The quota | 6.6; 4.5 | 1.76; 1.36 |
| Owners wait for the whole stall timeout | The outage, with 12 workers before | Up to 102 s | 65 s |
| A second hedge, and no longer delay after a hedge that won | Late requests, in a test with 12 workers and 8 rounds | 1.2 s a round | Under 0.7 s |
| No eviction in a successor's first 3 s of downloads | Deaths | 357 s | 333 s |

**Late requests.** The delay of a hedge adapted until 5% of the requests were slower. If 5% are late by a second, it therefore had no reason to stay below that second. A hedge that wins shows that the store as a whole is fast, so it now neither
lengthens the delay nor uses the budget. With 400 reads at a barrier, both attempts of some read are usually late, hence the third.

**The eviction of replacements.** A download counts when it completes. A replacement starts dozens at once, so after a second it seemed to use a fifth of its link, and lost its index and its half-restored slice.

## Why a death costs 7 to 12 s

| Step of a replacement in round r | Seconds |
| --- | --- |
| The report of the death, or else a timeout | 0.1 to 1.2, or 3 to 7 |
| A cold start and the kernels | 1.6 |
| The rows of this round and, for their keys, of the next: 294 MB | 3.8 |
| The inputs of the merges since the checkpoint: 18 MB a round | 0.2 r |
| The next round, whose rows were not prefetched | 1 to 2 |

All downloads share one link, so no schedule on one replacement reaches 5 s. None of these options was built, and their figures are projected.

| Option | Verdict |
| --- | --- |
| A standing spare | It saves the cold start, for 5% of the bill. It cannot hold the rows or the slice of an unknown worker |
| Further checkpoints while deaths are frequent | A slice takes the link as long as the inputs of 23 rounds, so they gain nothing in a run of under about 60 |
| The taker repeats the contribution while the replacement restores the slice | Two links save about a quarter |
| Every slice on two workers | No wait for a slice, but its memory, a half more reads and a second merge in every round. The rows still take 4 s |
| The survivors each repeat the merges of a part of the slice | The only way to a second or two. It needs merges, sections and digests of parts of a slice, and so another storage format |

## Random histories

`python -m benchmarks.simulate_faults --spares` adds rounds, a slow host and a quota that may end, and lowers the thresholds so that short runs change their fleets. None of these histories had a violation.
The first two rows ran at commit ab6a192d, and the others with the later choice of a smaller fleet's memory. The first sweep was stopped early, so it has no totals.

| First seed | Histories | With spares | With several fleets | With a fleet that followed the quota |
| --- | --- | --- | --- | --- |
| 71000000 | 6379 | | | |
| 71500000, `--fleets` | 2000 | 550 | 2000 | 198 |
| 72000000 | 1000 | 296 | 208 | 131 |
| 73000000 | 1200 | 313 | 245 | 164 |

Only about 2% of them have a real job, because few of those have enough rounds and workers for a spare.

## One measure of speed

A slow host is found by one measure, the seconds per byte, in every kind of fleet. The handover of stragglers is deleted, and work stealing compares queues and no speeds. Two other tests remain, because that
measure has no value in their cases. It needs finished rounds and peers, and it excludes the waits for downloads on purpose.

| Test | What only it finds |
| --- | --- |
| Eviction: the use of the CPU and the link is under 40% of a peer's | A slow link, and a worker so slow that one task takes many rounds' time, also in the join's single round |
| Starvation: under 5% of the CPU share | A worker without peers |
