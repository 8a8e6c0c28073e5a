# The gate scored the incumbent on its reordered training rows

**Found by:** a model that tested the operator's tools independently.

**Symptom:** With a date range and `holdout_fraction`, healthy nights were refused after a rewrite had shuffled old days.

**Cause:** The gate trusted the split hashes in every file, although they can depend on the preceding rows.

**Fix:** If they do, it leaves out the [rewritten files](rewritten-files-repeat-rows-of-chain.md), unless fewer than 500
rows would remain. The comparison then has fewer rows. A shuffle that also includes the new day's rows still has the effect.

**Test:** `tests/service/test_holdout_leaks.py::test_gate_does_not_score_the_incumbent_on_its_rows_of_reordered_days`.
