# A killed `registry promote` left `status` wrong

**Found by:** a model that tested the nightly chain independently.

**Symptom:** The registry served a run whose `status` had `is_promoted = false`.

**Cause:** The entry and the run's record are two writes, and `status` read only the record.

**Fix:** An empty marker precedes the entry. With the marker and without the record, `status` searches the
registry. Searching it for every refused run was rejected, because `list` would pay for that.

**Test:**
`tests/nightly/test_transient_errors.py::test_run_is_promoted_although_the_last_write_of_its_manual_promotion_is_missing`
