# A frame with list views crashed the training

**Found by:** a model that ran [every expression in every format](../expression-oracle.md).

**Symptom:** An Arrow table with a `list_view` column of string views was refused as invalid, or the process ended with a
segmentation fault.

**Cause:** pyarrow 27 casts a list view to a list with invalid offsets, and `replace_views` relied on that cast.

**Fix:** Nested arrays are rebuilt from their flattened elements, and only strings are cast. Every list view is replaced.

**Test:** `test_views_are_replaced_in_slices_at_every_depth` in `tests/data/arrow/test_nested.py`.

**Cost:** None for input without views.
