# JSON lines merged the partitions 2.1 and 2.10

**Found by:** a model that tested commit 785eb06d.

**Symptom:** The filter `app_version <> '2.1'` also dropped 2.10, and the stores `007` and `7` had one prediction.

**Cause:** The JSON decoder filled in the directory's value, so the rules for partitions never saw one.

**Fix:** A batch in which no record has the key leaves the column to `ColumnSelector`, like every other format. A record's
own key still takes precedence. Deciding from the start of the file was rejected, because a sample would then choose a
meaning.

**Test:** `test_training_and_prediction_read_the_values_of_duckdb` in `tests/data/expressions/test_format_independence.py`,
and `test_partitions_with_two_spellings_are_two_features`.
