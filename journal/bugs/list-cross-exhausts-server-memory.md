# A request of 7 KB allocated gigabytes

**Found by:** a model that tested commit 785eb06d.

**Symptom:** 500 candidates with two lists of 600 ids and their cross needed over 4 GB.

**Cause:** The drift check retained every hash of up to 512 rows. The limit on a request did not count crosses.

**Fix:** The check retains 64 evenly spaced values of a list. `serve` refuses a request whose lists and crosses exceed 2²⁵ values,
which also covers lists that expressions create. The first version counted the hashed values, so a refusal cost as much as the
largest valid request: 1.2 CPU seconds and 64 MiB (measured). The lengths are now multiplied before a batch is hashed, so
repeated and null elements count too. That refusal takes 0.36 CPU seconds, for converting the repeated lists (measured).

**Test:** `test_drift_check_retains_few_hashes_of_a_long_cross` in `tests/service/serving/test_inference_protocol.py`,
and `test_request_whose_crosses_exceed_the_limit_is_refused`. `tests/service/serving/test_memory_cap.py` sends ten kinds of
request near the limits to a server with a capped address space. The most were 188 MiB and 1.6 CPU seconds, and an eighth of each
request took 11% to 23% of its time (measured once).
