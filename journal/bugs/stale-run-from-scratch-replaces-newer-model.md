# An older run from scratch replaces the newer model of its date

**Found by:** a model that tested release 785eb06d

**Symptom:** With `warm_start = false`, a run that had listed 60% of a day replaced the promoted model that had all of
it.

**Cause:** The gate's check of concurrent runs skipped every run without a base.

**Fix:** Such a run is compared with the models of its own date.

**Test:** `test_gate_refuses_the_earlier_run_of_a_date_that_lacks_rows` in `tests/nightly/test_chain.py`.
