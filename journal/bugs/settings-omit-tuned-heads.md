# `settings` omitted the tuned values of each head

**Found by:** a model that tested the tuning of several heads.

**Symptom:** `settings` had the largest learning rates and epochs of any head. As a job, it silently gave another model.

**Cause:** `describe_settings` dropped `training.tuned`, which is the only record of each head's values.

**Fix:** It keeps `training.tuned` if the heads differ. `load_job` refuses that table, and advises the original job.

**Still open:** Such settings cannot repeat their run, as those of release 785eb06d could. That needs job keys for each head.
Reporting the tuned keys as open, so that tuning runs again, was rejected by reading: the search depends on which keys the
job left open, and a run does not store that.

**Test:** `test_settings_have_the_values_of_each_head_if_they_differ` in `tests/models/families/deepfm/test_head_quality.py`.
`test_settings_with_different_heads_are_a_valid_job` is expected to fail.
