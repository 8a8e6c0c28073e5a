# An audit of chains, retention and scoring under faults

A model that had not written the code recorded 35 histories of real processes at commit 674c239f, and checked them against the promises.

| Histories | Scenario |
| --- | --- |
| 17 | Chains on raw streams with retention and `score`, 4 of them on the emulator's store |
| 8 | Training, `score`, chains with working sets, and limits |
| 5 | Runs with the join, of which 4 restarted, and then 27 repairs |
| 2 | Handovers from stragglers among 8 workers |
| 2 | 13 losses of one of three buckets, during promotions and rollbacks |
| 1 | Concurrent clients of the automatic emulator |

The chains had 180 runs. A checker recovered 1.45 million pairs of a row and a head, with their labels, from the exported weights.
They included late rows, duplicates, compactions, `holdout_fraction` and changed shard counts. With `registry.late_rows`, it only counted the permitted repeats and omissions.

No digest differed from that of `reference`. The checkers flagged 8 events, of which none was a bug: six correct stalls after the harness had compacted
the logs of unfinished runs, and two documented refusals. Three more histories ended in an error of the harness, and do not count. Beside the
histories, targeted faults showed seven bugs around the protocol, which have files in [bugs/](bugs). The histories were not repeated after those fixes.

## Simulated histories

| Commit | First seed | Histories | Violations |
| --- | --- | --- | --- |
| Shortly after 674c239f | 64000000 | 2,000 | 1: seed 64000730 reported a stall late, and is now a test |
| 63680a22 | 65000000 | 10,000, of which 2,950 had real jobs and 3,674 working sets | 0 |

## The main job

Shortly after 674c239f, the real Criteo pair had 60,532 rows and a log loss of 0.46741, on workers and in `reference`. A job of 3 million rows on 300 shards
and 24 workers had the exact row count and the reference's digest under `chaos` (measured once each).
