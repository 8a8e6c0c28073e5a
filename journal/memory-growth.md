# Larger workers after a kill for memory

## Problem

Tests of release 785eb06d found nine accepted jobs whose workers, gate or submission exceeded the size that a formula had
chosen. Each formula can be corrected, but the next input will have another shape, and every successor of a killed worker
repeats its task with the same size.

## Options

| Option | Why it was chosen or not |
| --- | --- |
| A larger margin | Every job pays for it, and the errors were up to several times the prediction |
| A worker watches its own resident size | One allocation can pass the limit before any check runs |
| Any restart of a dead fleet raises the size | An outage or a crash would raise the bill for the rest of the run |
| **A reported kill for memory raises the size** | Chosen. The platform names the cause, and the size never affects the model |

## Design

The response to a synchronous invocation names a kill for memory, and `Failure.exceeded_memory_mb` records it. The attached
client, a worker that has started another, and the watchdog all call `grow_fleet_memory`. It appends one control record, so one
of several observers wins, and the kills of the old size are then ignored. The new size is the smallest of
`RunSpec.larger_memory_sizes_mb` that is at least 1.5 times the old one, because a worker's buffers take part of any increase.
That list is empty if the job sets `workers.memory_mb`. The cost limit applies as to any restart.

A size that `resume` sets counts like one in the job: `Control.is_memory_declared` stops the growth.

## Late kills

The watchdog used to watch a restarted worker only for the inactivity timeout of at most 30 s, so a detached fleet that died later
reported no cause, and stalled. It now watches until the round commits, for up to 240 s of its lifetime. Tasks of 58 to 184 s then
got larger workers, and those of 230 s did not (simulated). The cost is the watchdog's time and its unit of the quota for the
first round after a restart. At first the longer watch also delayed the restart's marker, so the next check repeated the restart
of a frozen fleet (`test_frozen_detached_fleet_is_restarted_once`).

A kill later than that still has no observer. Growing after any second restart without output would be a guess, and comes after
the stall timeout. The longest task of `test_detached_fleet_that_is_killed_late_in_its_task_gets_more_memory` is expected to fail.

## Tests

`tests/simulation/test_memory_growth.py` kills every worker below a size, with each kind of observer.
`python -m benchmarks.planned_memory` compares the planned and the measured memory of random jobs.

Eight such jobs ran with a registry, 10 million values a night, up to 1,000 columns and lists of up to 1,000 ids (measured, one run
each, on a loaded machine). They covered `fm`, `linear` and `deepfm` with both updates, and `dcn`. Seven finished both nights, of
which the second was a warm start with another shard count, their gates and `score`. `dcn` on 1,000 columns of random labels failed
as diverged. The peak was up to 14% above the prediction. In an earlier run, `fm` on 1,000 columns peaked at 881 MB with 832 MB planned, and finished after
11 invocations instead of 6.

The benchmark now has a schedule submit the second night in a function, and draws `torch` modules (`benchmarks/sized_module.py`).
Eleven jobs of 30 million parameters finished both nights, their gates and `score` without a failed invocation (measured, one run each):

| Seeds | Type | Values a night | Widest input |
| --- | --- | --- | --- |
| 13, 93 | `torch` | 10 million | 41 columns, lists of 1,000 ids |
| 38, 53, 73, 118 | `torch` | 4 million | 1,000 columns, lists of 1,000 ids |
| 9, 19 | `dcn` | 10 and 4 million | 1,000 columns, or lists of 1,000 ids |
| 20, 11, 17 | `fm`, and `deepfm` and `linear` with working sets | 4 million | 1,000 columns, lists of 1,000 ids |

The gate refused many of these models, because a few thousand rows teach them nothing. The first night's peak was up to 19% above the
prediction. A `torch` module of 100 million parameters (seed 33) peaked at 2,729 of 3,008 MB, 20% above it, and was stopped in its
second night for lack of disk space. Every module declared its `model.parameter_count`.

Nine larger jobs then finished both nights, their gates and `score` (measured, one run each, 2 or 4 million values a night). Three were
first killed for memory, and ran again after the fixes for [modules](bugs/large-module-exceeds-planned-memory.md) and for
[packing](bugs/packing-exceeds-planned-memory.md). No invocation failed in the runs below. The peaks are in MB, for each night.

| Seed | Type and update | Parameters | Shards | Widest input | Peak of memory size |
| --- | --- | --- | --- | --- | --- |
| 20 | `fm`, broadcast | 100 million | 1, then 2 | 1,000 columns, lists of 1,000 ids | 1,834 of 1,984, and 1,781 of 2,432 |
| 90 | `fm`, broadcast | 200 million | 1, then 2 | Lists of 1,000 ids | 3,099 of 3,328, and 3,740 of 4,352 |
| 95 | `fm`, working sets | 200 million | 5, then 1 | 1,000 columns, lists of 1,000 ids | 723 of 960, and 1,955 of 4,096 |
| 116 | `deepfm`, broadcast | 100 million | 5, then 2 | 1,000 columns, lists of 1,000 ids | 1,341 of 1,600, and 1,624 of 2,240 |
| 71 | `deepfm`, working sets | 200 million | 5, then 1 | 41 columns, lists of 1,000 ids | 787 of 1,216, and 2,050 of 4,416 |
| 37 | `linear`, working sets | 200 million | 1, then 5 | 1,000 columns, lists of 1,000 ids | 2,446 of 2,560, and 2,214 of 3,584 |
| 87 | `linear`, working sets | 320 million | 1, then 5 | Lists of 1,000 ids | 3,345 of 3,648, and 3,256 of 5,440 |
| 74 | `dcn` | 100 million | 1, then 2 | 1,000 columns, lists of 1,000 ids | 3,557 of 3,968, and 2,746 of 3,968 |
| 33 | `torch` | 100 million | 5, then 1 | 1,000 columns | 2,694 of 3,072, and 3,482 of 4,672 |

These runs used the benchmark's jobs with a chosen parameter count, and pruned each night to save disk space.
