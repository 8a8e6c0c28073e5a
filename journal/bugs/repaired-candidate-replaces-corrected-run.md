# A repaired run replaced the corrected one

**Found by:** a model that tested the fixes of the registry independently.

**Symptom:** A run with an open verdict and a damaged slice was promoted over a later run of its date.

**Cause:** Before the repair, the open verdict was written again with the current incumbent, which hid the
promotion in between.

**Fix:** The verdict keeps its earlier incumbent.

**Test:** `tests/nightly/test_superseded_verdicts.py::test_superseded_run_is_refused_after_its_repair`
