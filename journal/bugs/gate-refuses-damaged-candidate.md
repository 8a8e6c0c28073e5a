# The gate refused a damaged candidate and deleted its inputs

**Found by:** a model that tested the nightly chain independently.

**Symptom:** One corrupt bit gave the final outcome "the comparison with model 1 failed", and the run could
not be repaired.

**Cause:** The candidate's `DamagedVersionError` counted as the incumbent's, and its slices were checked only
before a promotion.

**Fix:** The gate checks all slices before any verdict, and damage leads to a replay. That costs one more read
of the final version.

**Test:**
`tests/nightly/test_transient_errors.py::test_damaged_candidate_gets_no_verdict_and_keeps_its_inputs`
