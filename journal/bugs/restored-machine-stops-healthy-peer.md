# Restoring one store machine stops a peer whose earlier loss was accepted

**Found by:** a model that tested release 785eb06d.

**Symptom:** Machine A lost its disk, and the operator accepted that. Later, B was restored from an older backup, and
the running A exited with "lacks writes".

**Cause:** A trusts the `peers/` records of B's restored directory, and nothing records that its loss was accepted.

**Fix:** None yet. Ordering the starts of a machine by its clock was rejected without an implementation, because a clock
that steps back would hide a real loss. Deleting A's record under `peers/` on B again lets A start.

**Test:** `tests/emulator/test_accepted_losses.py`, which is expected to fail.
