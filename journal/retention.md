# Deleting old models

The problem: nothing deleted a promoted model, so a registry grew by two copies of it every night.

| Option | Outcome |
| --- | --- |
| A lifecycle rule on `models/` | Not built. It would delete the served model of a job whose nights have stopped |
| Delete the entries too | Not built. They are small, and every reader would have to tell an expired number from a damaged one |
| Delete the models and runs, and keep the entries | Chosen. No number can be reused, and the functions need no right to delete an entry |

A rollback verifies a model and then appends its entry, and a deletion in between would destroy the served model. Reading the
registry again before the deletion only shortens that window. So each side writes a marker and then lists the other's: the
rollback a pin, and the deletion an expiry. The first design had permanent markers, with which a model that had once been
served again was never deleted, and one that had met both markers could never be named again. They now carry the registry's last number.

A deletion stores no progress. It removes the run's spec last, and the next one finds the rest by listing directories.

With `keep_count = 14`, one file a night and a model of 4,096 parameters (measured with `python -m benchmarks.retention_growth`, on an
in-memory store and without the workers' requests):

| Night | Requests of a night | Of `list` | Of `prune --all` | Runs and models, first | Now | Entries and submissions, first | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 579 | 239 | 241 | 2.4 MB | 1.71 MB | 0.2 MB | 0.03 MB |
| 100 | 579 | 239 | 241 | 7.8 MB | 1.72 MB | 0.6 MB | 0.10 MB |
| 200 | 579 | 239 | 241 | 14.3 MB | 1.76 MB | 1.1 MB | 0.20 MB |
| 300 | 579 | 239 | 241 | 15.9 MB | 1.77 MB | 1.7 MB | 0.30 MB |

At first the bytes were not flat. Each kept run has four copies of its [chain's record](chain-record.md), which gained 24 hourly
counts and a file every night, and each entry had the whole job.

| Option for the record | Outcome |
| --- | --- |
| Compress it, or delete the run's copies | Not built. Both only divide the slope |
| Share its old parts between runs | Not built. It stays exact, but needs a garbage collector, and a model's copy is no longer complete by itself |
| Merge old files by day, as beyond 20,000 files | Not built. With one file a night it saves nothing |
| **One entry for all files that end 14 days before the job's first selected time** | Chosen, and only with `keep_count` |

That entry has the trained hours and the job's pattern with wildcards for its digits. The last file's name would not do: a job that
lists an old date again would not select that name, and would train the day twice. Times alone would not do either: every new log with
one very late row would be refused. So a file counts as an expired one if the pattern selects it, and it has no later time or
replaces a trained file. It has no counts, so `registry.late_rows` decides. That is the price: a range that is widened by more
than 14 days needs `"skip"` once. A fixed holdout among the logs delays the expiry, because it would look like an expired file.

The first version still grew by 44 bytes a night in each copy, because the union of the trained times had a gap between any two
files. Now only an hour without a row leaves a gap, which the benchmark's 100 rows a day produce. The record still grows with the
files of a job that selects all its logs every night, and up to 20,000 files for logs without times.

With `keep_count`, an entry no longer has the job's settings, and `list_models` reads them from the kept models. That cut an entry
from 2.7 kB to 440 bytes. So 1 kB a night remains for good, or 1.9 kB with a mirror (computed), because entries are never deleted.

# Trial runs

`registry.require_approval` nearly served as `train --no-promote`. But it copies the model, and `awaiting_approval` is a good
outcome, so a trial would hide a missing night. Dropping the `[registry]` table loses the base and the comparison. Hence `registry.promote`.

## What an entry keeps

The gate, the wait for partitions and the forecast read the last 7 models or runs, so a deletion changed their results. Keeping at
least 7 models would not cover runs that are deleted by hand, and a separate record would need its own copies, mirror and repair.
An entry has those already, so it now holds the row count, the duration, the change of level and the partitions. Consecutive
partitions are one range of hours, and only the newest 1,000 ranges are kept.
