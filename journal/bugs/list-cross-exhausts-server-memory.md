# A request of 7 KB allocated gigabytes

**Found by:** a model that tested commit 785eb06d.

**Symptom:** 500 candidates with two lists of 600 ids and their cross needed over 4 GB.

**Cause:** The drift check retained every hash of up to 512 rows. The limit on a request did not count crosses.

**Fix:** The check retains 64 evenly spaced values of a list. `serve` refuses a request once its hashed lists exceed 2²⁵ values,
which also covers lists that expressions create.

**Test:** `test_drift_check_retains_few_hashes_of_a_long_cross` in `tests/service/serving/test_inference_protocol.py`,
and `test_request_whose_crosses_exceed_the_limit_is_refused`.
