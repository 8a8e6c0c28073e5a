# A serving value of `nan` gave an unreadable export

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** `reference --output` replaced a valid export by one that could not be loaded, and `train` could not read
its own spec.

**Cause:** JSON has no NaN or infinity, and msgspec writes null for them.

**Fix:** `DataConfig` refuses such a value, and names `""`, which means missing. No readable record has one. A walk over
the types of `Job` found no other open float: the rest have two bounds, have their own check (`model.arguments`, the
tuned rates), or cannot be set by a job.

**Test:** `test_non_finite_serving_value_is_refused` in `tests/config/test_job.py`.

**Cost:** None.
