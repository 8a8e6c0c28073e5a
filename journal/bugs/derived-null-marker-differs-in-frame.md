# `NULL` in CSV gave a derived column another value in pandas

**Found by:** a model that tested serving independently.

**Symptom:** 3,024 of 12,000 predictions differed between a file and its frame.

**Cause:** An expression reads `NULL` and `NA` as strings, as DuckDB does, and pandas reads them as missing.

**Fix:** If such words outnumber the empty values of a sampled batch, missing values in a pandas frame are
refused, with the remedy. Reading the words as null would break `region = 'NA'`. Refusing after any such word
would refuse most frames with free text, so a rare word among many empty values still differs. No result can be right there: the columns
`NULL`, empty, `search` and empty, `NULL`, `search` give equal frames, while `left(x, 3)` is `NUL` in the first row of
one file and in the second row of the other.

**Test:** `test_pandas_frame_that_has_lost_null_words_is_refused` in
`tests/data/expressions/test_expression_sources.py`.

**Status:** Fixed. The export has the words of [all rows](../input-profile.md), and a frame is refused only if one of them
would change its features (`tests/data/profile/test_observed_values.py`).
