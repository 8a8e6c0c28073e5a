# `evaluate --segment` merged the versions 2.1 and 2.10

**Found by:** a model that tested release 785eb06d.

**Symptom:** For a column that the job had not listed, 2.1 and 2.10 were one segment, and so were `NA` and null.

**Cause:** A segment was hashed by the column's value rules, and training had chosen none for that column.

**Fix:** Segments are hashed as spelled. See [the design](../segment-spellings.md).

**Test:** `tests/service/test_segment_spellings.py`.
