# The gate promoted a column of null markers

**Found by:** a model that tested nightly jobs independently.

**Symptom:** A night on which a column had only `null` and empty values was promoted, with an AUC of 0.695 instead of
0.743.

**Cause:** A marker beside empty values is kept as a value of its own, and so counted as present.

**Fix:** The exact presence counts treat every kept null marker as missing. The hashes stay as they are.

**Test:** `tests/service/scheduling/test_lost_columns.py`, `tests/data/features/test_presence.py`.
