# `\N` was a string after training on Parquet

**Found by:** a model that tested tables independently.

**Symptom:** The same rows had other predictions as TSV than as Parquet.

**Cause:** The format of the training files decided which markers are null.

**Fix:** From feature version 4, text always has its null markers. Earlier exports keep their predictions.

**Test:** `test_null_marker_of_text_is_null_after_training_on_parquet` in
`tests/data/expressions/test_expression_types.py`.
