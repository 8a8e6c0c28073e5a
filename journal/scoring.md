# Scoring on the workers

**Problem.** `predict` used one machine and printed no ids. Scoring should cost at most half of training on the same rows.

| Question | Options | Choice |
| --- | --- | --- |
| Where does the model come from? | A run's slices; the export | The export, which outlives its run, and whose code gives the bits of `predict` |
| How does a worker hold a large table? | Whole; streamed once per block of rows; working sets | Whole if it fits, and otherwise [streamed](#a-table-that-is-larger-than-a-worker). Streaming 4 GB per 10M rows projects to 5 µs a row, more than training takes |
| How is a row written once? | Attempts with their own keys, and a commit; one key per part | One key, created once. A part's rows follow from its index, because bytes and batches differ between attempts |
| How is a URL published? | Stage and copy; write in place, then `_SUCCESS` | In place. A copy is not atomic either, and moves each byte twice more. A directory is staged, since it is downloaded anyway |
| How do kept columns travel? | A second read; with the batch | With the batch, so every format has them for no further download |

## Cost

`python -m benchmarks.score_cost DIR`: 100M Parquet rows with 20 fields and an id, and an `fm` of 50M parameters. Measured on the
emulator on four cores of a busy machine, computed at list prices. The first four rows are single runs.

| Change | Functions | Requests | Storage | Total |
| --- | --- | --- | --- | --- |
| First version: the sampled row size included a whole dictionary, so there were over 2,000 parts | $0.0030 | $0.0126 | $0.0009 | $0.0165 |
| Parts of 48 MB | 0.0022 | 0.0016 | 0.0009 | 0.0047 |
| One copy of the table, on huge pages, and 3 workers of 768 MB instead of 1 of 1,024 | 0.0021 | 0.0016 | 0.0009 | 0.0046 |
| Deltas for integers, and no codec for predictions | 0.0024 | 0.0017 | 0.0006 | 0.0046 |
| With later changes to the shared reader and runner, three runs | 0.0021 | 0.0014 | 0.0006 | 0.00396 to 0.00411 |
| Training with the planner's fleet, alternately with those | 0.0056 | 0.0027 | 0.0008 | 0.00898 to 0.00904 |

That is 44% to 45%, and the margin is small. An earlier training run cost $0.0082. These ids are consecutive, so deltas remove
them (`--ids consecutive`).

With random 64-bit ids, now the default, scoring cost $0.00373 to $0.00391 in five runs, of which $0.00115 is a day of storage.
Training cost $0.00779 in one run on three cores, which gives 48% to 50%. Three runs on two cores cost $0.0095 to $0.0101, but
their four workers waited for a CPU, so they do not count. Any cheaper training will exceed half, since ids and predictions
hardly compress.

The third row was expected to save a quarter. It cut the time from 134 s to 56 s, but each further worker's start and heartbeats
took what the shorter run saved.

Under `chaos`, with 8 workers and lifetimes of 30 s, the benchmark found each id once, in order, with the bits of `predict`.

## A table that is larger than a worker

A task buffers batches and marks their hash buckets, until both fill the worker's free memory. It then downloads the shards three at
a time, verifies each, and keeps the marked rows. The usual kernels predict from that subset, so the bits are those of `predict`.
Working sets would download each byte once for all workers, but need owners, requests and barriers in a run that has none.

Blocks end by their measured size, so a wrong estimate of the distinct hash buckets costs a further download and no memory. The plan
aims at one block for each task. Measured once each, with the benchmark above on 10M rows and an export of 1.6 GB (800M parameters):

| | Workers | Peak memory | Seconds | Bill |
| --- | --- | --- | --- | --- |
| Whole | 1 of 2,560 MB | 2,045 MB | 36 | $0.0024 |
| Streamed (`--memory-mb 1536`) | 3 of 1,536 MB | 819 MB | 30 | $0.0033 |
| Streamed, with the estimate forced to one task | 1 of 1,536 MB | 993 MB | 81 | $0.0030 |
| Streamed, under `chaos` | 3 of 1,536 MB | 864 MB | 116 | $0.0097 |

Each output had every id once, with the bits of `predict`. No export above 1.6 GB has been streamed.
