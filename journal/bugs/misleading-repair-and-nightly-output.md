# Three messages of repairs and nightly runs misled

**Found by:** a model that tested the product independently.

**Symptom:** A repair called a changed local file "deleted during the run". `registry list` showed
`divergence_check_fraction` as a setting that differs every night. A warm start called a timestamp constant.

**Cause:** The first message described the store's copy. The fraction's default follows from each night's row count.
Profiles count bins, and all later timestamps are in the last inherited bin.

**Fix:** The error names the store's copy and the condition for another upload. The list omits the fraction, which does
not change the model. The note says that the values share one bin.

**Test:** `tests/service/test_nightly_output.py`, `tests/service/maintenance/test_repair.py`.
