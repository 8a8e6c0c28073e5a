# Stragglers

[Spares](host-choice.md) have replaced the handover rule below, which commit 79ad6ced still has. The work stealing remains.

## The problem

Real fleets ran longer than simulated ones, whose workers all have one speed. The reports of the first full-size fortnight
run show a cause (measured once: 64 workers, on machines that other tenants shared).

| Quantity | Typical worker | Slowest worker |
| --- | --- | --- |
| Training in a round, relative to the median | 1 | 2.0 |
| End of the join's key tasks | 49 to 65 s | 95 s |

The slow workers were the same ones for minutes. Two took 1.4 to 2.3 times the median in every tenth of the run, and were
late in the join too. Eviction needs a factor of 2.5. In random fleets of 30 of these workers, the slowest took 1.84 times
the median, 1.52 without the two slowest on average, and 1.41 without four. The rest changes from round to round.

This was not checked for 300 workers, whose tasks are shorter than a second.

## Options

Simulated with one worker at half the CPU speed, whose successor has the full speed. One seed each.

| Case | No slow worker | Before | After |
| --- | --- | --- | --- |
| 40 rounds of the fortnight job's size, 12 shards: handover | 173 s | 285 s | 186 s |
| A join of 56 tasks of 12 s, 8 workers: work stealing | 88 s | 173 s | 101 s |

| Option | Result |
| --- | --- |
| Evict from a factor of 1.4 | Utilization does not show a slow core, and the worker that evicts is delayed too. Not built |
| Smaller shards for slow workers | The bits would depend on timing. Rejected |
| Put each task's duration into its header | Changes a released format. Rejected |
| **The worker that found no input missing compares five modification times** | Only the last workers send requests. The times are rounded to seconds, so delays accumulate over rounds. Chosen |
| **In the join, idle workers run queued tasks** | Its tasks have no state, and each worker has several. Chosen |

A shard with more rows looks like a slow host. The bound therefore doubles with each handover.

We first overlooked that a platform prefers warm processes: the next successor would start in the process that the previous
straggler had left. That process now sends the invocation again, and stays busy for 3 s. This is tested only in the simulation.

`benchmarks.working_sets.stragglers` (at commit 4f0fb5a4; [recorded speeds](real-speeds.md) replace it) suspends two of eight real workers for half of the time. On four cores, one of them handed
over, and rounds went from about 4.1 to 3.6 s (one run). The workers competed for those cores, so this shows only that it works.

## At full size

Neither mechanism gained anything in the next full-size run (40 workers, measured once), whose hosts were more even. The key tasks
ended after 76 to 89 s, and every worker wrote eight. The two slowest workers averaged 1.3 times the median and did not hand over. Without
them, the slowest task of a round would have taken 3.08 s instead of 3.28 s, against a median of 2.2 s. So most of that run's waiting
was for a worker that was slow for only a few rounds, which a handover cannot help.
