# `evaluate` accepted a data frame that `predict` refuses

**Found by:** a model that tested release 785eb06d.

**Symptom:** pandas read the region `NA` as null, and the AUC was 0.18 too low.

**Cause:** The frame was written to a Parquet file, whose reader has none of the checks of frames.

**Fix:** Both call `check_frame_batches`. For `evaluate`, it also compares the filter, labels, weights and segments of
the two readings.

**Test:** `test_a_frame_with_lost_spellings_is_refused` in `tests/service/serving/test_evaluation_input.py`.
