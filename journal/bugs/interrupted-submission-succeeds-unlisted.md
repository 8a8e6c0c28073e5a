# The watchdog trains a run that `list` never shows

**Found by:** a model that interrupted `train` while the PUT of `index/RUN` was retried.

**Symptom:** The message said that `list` shows whether a run has started. `list` stayed empty, but the watchdog trained the run.

**Cause:** The index marker and the first control record were written concurrently, and the watchdog completes the marker only if that record is missing.

**Fix:** The record follows the marker. A submission takes one more round trip.

**Test:** `test_control_record_follows_the_index_marker` in `tests/simulation/test_interrupted_submission.py`
