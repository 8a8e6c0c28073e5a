# Restoring one store machine stops a peer whose earlier loss was accepted

**Found by:** a model that tested release 785eb06d.

**Symptom:** Machine A lost its disk, and the operator accepted that. Later, B was restored from an older backup, and
the running A exited with "lacks writes".

**Cause:** A trusts the `peers/` records of B's restored directory, and nothing records that its loss was accepted.

**Fix:** A running machine remembers the history with which each peer has confirmed it. If an earlier state of that directory
names a revision that the machine lacks, the record was deleted in between, so the machine adds the revision to its own history.
The peer then records its revisions again. A later or unrelated state still stops the machine, because an empty or old directory
may have given the confirmation.

The first version also accepted a directory that was restored under its running server, as a model that tested it found. The peer must
therefore have restarted, and the revision must be of an earlier start. A server process also adds no revision to a directory that
lacks its last one.

Ordering the starts by a clock was rejected, because a clock that steps back would hide a real loss. So was storing the confirmation:
a restored machine would then dismiss a true objection. A machine that is itself restarted therefore needs the acceptance again.

**Test:** `tests/emulator/test_accepted_losses.py`.
