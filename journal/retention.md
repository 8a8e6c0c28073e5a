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

# Trial runs

`registry.require_approval` nearly served as `train --no-promote`. But it copies the model, and `awaiting_approval` is a good
outcome, so a trial would hide a missing night. Dropping the `[registry]` table loses the base and the comparison. Hence `registry.promote`.
