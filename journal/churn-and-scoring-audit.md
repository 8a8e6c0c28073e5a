# An independent check of churn, scoring, serving and hourly chains

The code after 3fb922dd adds leases, late uploads of set-aside rows, `score`, `serve` and hourly schedules. A model that
wrote none of it checked its documented promises through the command line, on real processes and five cores. All figures are
measured, from one run of each scenario unless stated. Dollars are computed at list prices. The training runs on MinIO and the
old schedule used 46897dfc, and all others 86b6be43. No check found a wrong answer or a hang.

## Training

The promise: faults change no bit of the result. Each job joins three raw streams with duplicates and late records, and trains
`deepfm` with two heads, working sets and 10 rounds. The client's size thresholds were lowered, so that the workers run the
join. The oracles are `reference` for the digest and metrics, and a DuckDB join for the counts of rows and positives.

| Store | Rows | Workers | Faults | Observed recovery |
| --- | --- | --- | --- | --- |
| Emulator | 279,515 | 3 | None | |
| Emulator | 279,483 | 4 | `chaos`, 13 kills, 11 pauses | 5 churn alarms, 2 repeated rounds, a new launch after all workers died |
| Emulator | 279,112 | 16 | `chaos`, 19 kills, 5 pauses | 13 churn alarms, 19 takeovers, 16 replacements, 5 handovers, 2 reclaims |
| MinIO | 908,599 | 3 | None, with a lifetime of 30 s that no worker reached | |
| MinIO | 908,139 | 3 | 3 kills and 2 pauses after round 5, with postponed set-aside uploads | A takeover and a handover |
| MinIO | 908,557 | 4 | One process is stopped for 85% of the time | A takeover, and no handover |
| MinIO | 908,504 | 2 | Invocation `chaos`, a lifetime of 15 s, 3 kills, 2 pauses | 3 handovers, a timeout and a takeover |

All seven runs matched both oracles without a `resume`, and passed `verify`. A signal could also hit an idle environment.

### The bill on an external store

A proxy counted the requests with the run's id. The reported cost of requests was below that count's by 1.2% and 3.0% without
kills (at most $0.00009), and by 5.7% and 6.2% with kills (at most $0.00022). The docs state the loss at a kill. The rest is
probably the client's own probes and polls, which is unconfirmed. The cost of functions came from the function emulator, so
the workers' own estimate of it was not tested. Neither was the cost of storage.

## Scoring

The promise: each row once and in order, with the bits of `predict`, and `_SUCCESS` last. The input had 618,000 rows, with
invocation `chaos`, 2% SlowDown and 2% lost responses, and 70% for the writes of `_RUN` and `_SUCCESS`.

| Scenario | Result |
| --- | --- |
| The client and all workers are killed after the first part | No `_SUCCESS` at first, and then the exact output |
| `cancel`, `prune`, a second run to that URL, `resume` with fewer workers | The second run is refused, and the output is exact |
| Two concurrent runs to one URL, or to one directory | One is refused, and the other's output is exact |
| The client of a directory is killed, then `prune --all` and `resume` | No directory at first, and then the exact predictions |
| `verify`, `prune`, `report`, `list`, `status`, `logs` and `export` on a succeeded and a cancelled run | No traceback. `export` refuses both |

Three minor defects:

- Fixed: the refused one of two runs to a directory left `._SUCCESS.tmp` there. The check now precedes the first write.
- Open: `resume --output` rightly refuses to move an output at a URL, but then advises to resume the run.
- Open: `list` shows a succeeded scoring run at version 0/1.

## Serving an hourly chain

The promises: each response comes from one whole model, a failed load keeps the old one, and the served chain has each row once.
Two servers followed a registry with `keep_count = 2` and an export directory. They met five promotions, two rollbacks, 12 s
without the store, and a promoted model whose slices were damaged in every copy. In two runs, all 8,164 responses had status 200
and the bits of `predict` for the model that they named. The registry's server kept the older model in place of the damaged one.

Each hour's row count matched the generator's, also with a late file and after each rollback. A rollback to a deleted model was
refused. The scheduled hour waited for its missing partition, and then ran once although its workers were killed. A daily
schedule that a154f47 had stored was submitted and promoted.

## Changed tests

The review covered changed lines in the fault, worker and fleet tests, and changed assertions, seeds and parameters elsewhere.
No fault test became weaker. The recorded seeds turn off one new draw, which preserves their histories. Two chain tests now expect
a refusal that names `registry.late_rows`, and still check the result with that key.

## Wrong guesses

- The old schedule first stayed `pending` on MinIO. The harness had never named the store to the function emulator, so no
  watchdog ran. It passed with `scatterfit emulator`.
- The first straggler run seemed to hang. The script had stopped itself instead of a worker.

## Not checked

- Straggler handovers and stolen join tasks: no run is known to have triggered them.
- Slice eviction under memory pressure, and fleets above 16 workers.
- The level forecast, the gate on bad input, `schedule.wait_for`, and `serve` on an `s3://` export.
