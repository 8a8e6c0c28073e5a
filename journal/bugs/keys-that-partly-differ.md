# Keys that partly differed lost labels

**Found by:** a model that tested release 785eb06d.

**Symptom:** uint64 against int64 lost 51% of the positives, and ids that were rounded through a double 69%.

**Cause:** Enough keys matched to pass the check.

**Fix:** Sources count classes of integer keys. A mix of large negative and unsigned keys is refused, and so is a stream whose
keys above 2^53 are all rounded while the other's are not. Hashing both signs alike was rejected: it would move rows of existing
chains into their holdout.

**Test:** `tests/preparation/join/test_join_refusals.py::test_keys_that_partly_differ_are_refused`
