# Deleting old models

The problem: nothing deleted a promoted model, so a registry grew by two copies of it every night.

| Option | Outcome |
| --- | --- |
| A lifecycle rule on `models/` | Not built. It would delete the served model of a job whose nights have stopped |
| Delete the entries too | Not built. They are a few kB, and every reader would have to tell an expired number from a damaged one |
| Delete the models and runs, and keep the entries | Chosen. No number can be reused, and the functions need no right to delete an entry |

A rollback verifies a model and then appends its entry, and a deletion in between would destroy the served model. Reading the
registry again before the deletion only shortens that window. So each side writes a marker and then lists the other's: the
rollback a pin, and the deletion an expiry. The first design had permanent markers, with which a model that had once been
served again was never deleted, and one that had met both markers could never be named again. They now carry the registry's last number.

A deletion stores no progress. It removes the run's spec last, and the next one finds the rest by listing directories.

With `keep_count = 14`, one file a night and a model of 4,096 parameters (measured with `python -m benchmarks.retention_growth`, on an
in-memory store and without the workers' requests):

| Night | Requests of a night | Of `list` | Of `prune --all` | Runs and models | Entries and submissions |
| --- | --- | --- | --- | --- | --- |
| 30 | 578 | 239 | 241 | 2.4 MB | 0.2 MB |
| 100 | 578 | 239 | 241 | 7.8 MB | 0.6 MB |
| 200 | 578 | 239 | 241 | 14.3 MB | 1.1 MB |
| 300 | 578 | 239 | 241 | 15.9 MB | 1.7 MB |

The requests are flat, and the bytes are not. Each kept run has four copies of its [chain's record](chain-record.md), which grows until it
has 4,096 hours and 20,000 old files, and each promotion leaves 5.6 kB for good. Neither depends on the model's size.

# Trial runs

`registry.require_approval` nearly served as `train --no-promote`. But it copies the model, and `awaiting_approval` is a good
outcome, so a trial would hide a missing night. Dropping the `[registry]` table loses the base and the comparison. Hence `registry.promote`.
