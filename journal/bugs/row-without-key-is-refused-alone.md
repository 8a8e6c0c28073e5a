# A dict without a sparse key was refused alone

**Found by:** a model that tested commit 785eb06d.

**Symptom:** With `price` absent from 30% of the training records, each such record failed as a request of its own.

**Cause:** Only the keys of some row became columns.

**Fix:** A column that had missing values in training is added to dicts that all lack it. Any other stays required, so that a
misspelling fails. See [the design](../rows-from-objects.md).

**Test:** `test_row_has_the_prediction_of_the_file_in_any_request` in `tests/service/serving/test_request_invariance.py`.
