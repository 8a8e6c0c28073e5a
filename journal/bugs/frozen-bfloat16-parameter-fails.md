# A frozen bfloat16 parameter failed the run

**Found by:** a model that tested release 785eb06d.

**Symptom:** A module with a frozen bfloat16 table or a bfloat16 buffer failed with a `TypeError`.

**Cause:** Tensors travel as NumPy arrays, and NumPy lacks that dtype.

**Fix:** Such a tensor travels and is exported as float32, which has all its values. Loading converts it back.

**Cost:** It has twice its size in the store and in the export.

**Test:** The kind `bfloat16` of `test_predictions_for_the_holdout_have_the_reported_log_loss` in
`tests/models/families/pytorch/test_served_model.py`.
