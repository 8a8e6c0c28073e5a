# An independent check of a7ce361a

A model that wrote none of this code recorded what the command line and the Python API received under faults, and compared that
with the [five promises](../docs/design/promises.md) and those of the guides. All figures are measured, from one run of each scenario
on real processes and four cores. No check found a broken promise. It was one short pass on small jobs, so it is weaker
evidence than the [earlier](join-and-working-set-audit.md) [audits](churn-and-scoring-audit.md).

| Promise | Workload and faults | Result |
| --- | --- | --- |
| The five promises | 4 runs (`fm`, `linear`, `torch`) on MinIO behind a recording proxy, with concurrent readers and random commands such as `cancel`, `resume` and `prune`. 27 faults: 5 kills of one or all workers (one with the store), 1 disconnection, 1 signal to a client, 3 pauses of the store, 5 damaged objects, and 12 periods of failed, late or altered requests | No violation in 830 responses and 62,498 store requests. Every run equals `reference` |
| The join is exact, also with working sets | `deepfm` with two heads on 3 workers, with the client's thresholds patched so that only the workers join. 390 faults of `chaos` and late writes, with 10 kills, 10 pauses, 9 cut-offs and 10 restarts of the store | The digest and metrics of `reference`, and DuckDB's counts: 200,000 rows, 2,000 duplicates, 4,132 clicks and 366 conversions. `verify` passes |
| `score` has each row once and in order | That model on 202,000 rows, with 64 faults of `chaos` and a kill of all function processes | Both heads are within 2e-8 of the printed output of `predict`. Bits were not compared |
| With `keep_count = 2`, a chain trains each row once, and is neither refused nor restarted | Two chains over 26 dates, each with 6 missed nights, 2% conflicts and 2% lost responses to writes. One has daily paths with rows up to 18 days late. The other has a `train_range`, late files and compactions | All 36 nights had the expected row count and were promoted, and each but the first two continued from the previous model |
| Retention keeps what can be served | The same chains | Two runs remain of each. A rollback and an export succeed, and a rollback to a deleted model is refused |
| `cancel` stops the versions and the bill | A cancellation at version 9 of 60 | The version and every part of the bill were equal after 12 s and 24 s. `resume` gave the digest of `reference` |

## Changed tests

The review covered the removed and replaced lines since 6e5fc39a in `simulation/` and in the tests of faults, workers, the protocol,
storage, the emulator, the planner and chains. No fault test became weaker, and one expected failure now has to pass. The planner's
test expects 60 to 140 MB above the predicted peak instead of 200 to 280 MB, which follows a smaller margin in the planner.
This check did not test that margin.

## Not checked

- Stolen join tasks: delayed writes of one worker's keys left no marker of a steal.
- Straggler handovers, and the amount of the storage bill after a cancellation.
- Labels and trained rows beyond their counts, and whether any run had versions between checkpoints.
- Large fleets and tables, memory pressure, the gate on bad input (the chains relaxed two of its bounds), and AWS.
