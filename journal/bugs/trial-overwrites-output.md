# `train --no-promote --output` replaced the output

**Found by:** a model that tested release 785eb06d.

**Symptom:** Servers read the output directory, and got the model of a trial.

**Cause:** A trial that passed the gate was exported, although the documents promise only promoted models.

**Fix:** Only a promoted model is exported. The note names `scatterfit export` for any other.

**Test:** `test_model_that_is_not_promoted_leaves_the_export` in `tests/service/test_outputs.py`.
