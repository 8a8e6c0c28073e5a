# Tuning for the first label overfitted another head

**Found by:** a model that tested release 785eb06d.

**Symptom:** Tuning chose 4 epochs and higher rates for the clicks. The conversion head then had a normalized entropy of 1.12,
against 0.985 without tuning.

**Cause:** The trials scored only the first label, and their choices applied to every head.

**Fix:** Heads share no parameters, so each has its own trials, learning rates and epochs. The run has the largest of each, with
which the merge rule errs toward smaller steps. The crosses of all heads are shared. A head with too few sampled rows keeps the
defaults. One joint choice was not built, since it would deny the first head its gain. The cost is one search per head.

**Test:** `test_each_head_is_tuned_like_a_job_of_its_own` in `tests/models/families/deepfm/test_head_quality.py`.
