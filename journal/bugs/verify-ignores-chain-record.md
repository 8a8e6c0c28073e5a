# `verify` never read the chain's record

**Found by:** a model that tested release 785eb06d.

**Symptom:** With a bit inverted in every copy of `chain.json`, `verify` printed "valid".

**Cause:** The check of a run, the check of its model's copy and the repair each had their own list of records.

**Fix:** All use `list_records`. Without an intact copy, `resume` takes the registry's, or derives the record from the
base, or says that it cannot. The test of all keys also showed that `verify` ignored a run's index marker and an entry's
number marker, which it now reports and `resume` restores.

**Test:** `tests/service/maintenance/test_every_object.py`.
