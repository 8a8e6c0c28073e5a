# Identical files made a warm start quadratic

**Found by:** a model that tested the operator's tools independently.

**Symptom:** With 8,000 files that have only a header, a submission took 159 s (measured).

**Cause:** Each trained file visited every listed file with its digest.

**Fix:** The trained rows are merged once for each digest, and each listed file looks its digest up.

**Test:** `tests/nightly/test_chain_matching.py::test_identical_files_share_one_description_of_their_rows`.
