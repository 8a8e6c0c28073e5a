# `settings` omitted the tuned values of each head

**Found by:** a model that tested the tuning of several heads.

**Symptom:** `settings` had the largest learning rates and epochs of any head. As a job, it silently gave another model.

**Cause:** `describe_settings` dropped `training.tuned`, which is the only record of each head's values.

**Fix:** It keeps `training.tuned` if the heads differ. `load_job` accepts that table with `tune = false`, one head per label, and
the values of `[training]` that it states. An edited value would be ignored by the heads, so it is refused.

Reporting the tuned keys as open, so that tuning runs again, was rejected by reading: the search depends on which keys the
job left open, and a run does not store that.

**Test:** `test_settings_with_different_heads_repeat_their_run` and its neighbors in
`tests/models/families/deepfm/test_head_quality.py`.
