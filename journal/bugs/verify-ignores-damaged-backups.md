# `verify` passed with corrupt backups

**Found by:** a model that checked recorded client histories independently.

**Symptom:** With 11 corrupt backups, `verify` printed "valid".

**Cause:** It stopped at an intact first copy.

**Fix:** It reads both copies, and reports a corrupt one until it has a spare. Reporting a missing backup was
rejected, because a writer that is killed between its two requests leaves the same state. `verify` creates
such a backup with a note, and reports it if the store refuses the write.

**Test:** `tests/service/runs/test_redundant_copies.py::test_each_damaged_copy_is_reported_or_restored`
