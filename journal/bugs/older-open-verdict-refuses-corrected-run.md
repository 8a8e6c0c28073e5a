# An older open verdict refuses the corrected run

**Found by:** a model that tested the fixes independently.

**Symptom:** Of two runs of one date with open verdicts, the older was served and the newer refused for
good.

**Cause:** Any promotion for the date closed an open verdict.

**Fix:** Only a manual entry, or that of a run that was submitted later, closes it.

**Test:** `test_newer_of_two_open_verdicts_is_served` in `tests/nightly/test_transient_errors.py`
