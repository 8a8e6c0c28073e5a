# The gate never sampled the start of a large holdout

**Found by:** a model that tested the nightly chain independently.

**Symptom:** A holdout with its clicks in a first file of 2.9% of the rows refused every night, because "the
labels lack a class".

**Cause:** The first of 24 parts always began at 3.5% of the bytes.

**Fix:** Each file has its share of up to 256 parts, and the outermost parts touch both ends. The incumbent's
calibration is scaled by the ratio of the candidate's exact and sampled calibrations, which removes the error
of the sample's click rate.

**Test:** `tests/nightly/test_comparison_rows.py::test_file_of_clicks_has_its_share_of_the_sample`.
