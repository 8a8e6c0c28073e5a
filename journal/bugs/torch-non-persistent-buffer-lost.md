# The export lacked a trained buffer

**Found by:** a model that tested serving independently.

**Symptom:** With a running mean in a `persistent=False` buffer, `predict` had a log loss of 2.237 where the run
reported 0.454.

**Cause:** All buffers were trained and evaluated, but only the `state_dict` was exported.

**Fix:** An export adds each non-persistent buffer that differs from the builder's value. Exporting all of them was
rejected, because a constant mask would break a strict `load_state_dict`. The same mistake applied to plain attributes,
so evaluation uses a newly built module, as serving does.

**Test:** `tests/models/families/pytorch/test_served_model.py::test_predictions_for_the_holdout_have_the_reported_log_loss`.
