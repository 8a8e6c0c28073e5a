# A run merged a version that first occurred in the holdout

**Found by:** a model that tested release 785eb06d.

**Symptom:** With 2.1 in training, the holdout's rows of 2.1 and 2.10 were one segment.

**Cause:** Segments used the value rules of the features, which follow from the training rows alone.

**Fix:** Segments are hashed as spelled, and the holdout's own sample groups them. See [the
design](../segment-spellings.md).

**Test:** `tests/service/test_segment_spellings.py`.
