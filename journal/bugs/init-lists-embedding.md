# init listed an embedding that train refuses

**Found by:** a model that tested commit 785eb06d.

**Symptom:** `train` refused the printed job, because a categorical column had lists of floats.

**Cause:** Every list of scalars was a category.

**Fix:** `init` leaves out lists of floats and decimals.

**Test:** `test_job_has_the_features_and_learns` in `tests/service/test_init.py`.
