# A run on a frame or on a rewritten log cannot be repaired

**Found by:** a model that fixed a related bug.

**Symptom:** After damage to the final version, `resume` says that the frame was deleted, or that a log with the
same bytes has changed.

**Cause:** The copy of a frame is deleted when its run succeeds. A log with an `s3://` URL is identified by its
ETag, which a restore can change.

**Status:** open. No fix was tried: no process reads a whole log, so there is no digest to compare. Train again.

**Test:** `tests/service/runs/test_repair_inputs.py`, expected to fail.
