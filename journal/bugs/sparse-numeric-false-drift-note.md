# A mostly zero column had "91% unseen values" in its own training file

**Found by:** a model that used the product independently.

**Symptom:** `reference` and `predict` noted unseen values in a column that was 0 in 90% of all rows.

**Cause:** The first guess was the bin of the frequent zero. In fact the field profile kept each row whose draw from
`default_rng(0)` was below 0.027, and the logs had a value where the draw from `default_rng(0)` was below 0.1. So the
profile had no zero. Logs that were split or downsampled with that seed can have the same effect.

**Fix:** The profile takes one row of each stratum, with a seed of its own.

**Test:** `test_mostly_zero_column_gives_no_note_on_its_training_rows` in `tests/data/test_profiles.py`.
