# A warm start without a registry repeats its range

**Found by:** a model that tested release 785eb06d

**Symptom:** With `warm_start_run` and a range of 7 days, the second night trained on 70,000 rows instead of 10,000.

**Cause:** Only a job with a registry left out trained times, and only its tasks counted rows.

**Fix:** Every job with `train_range` does both. Counting costs about 45 ns a row (measured earlier, in [the record's
design](../chain-record.md)).

**Test:** `test_named_base_without_a_registry_skips_the_trained_times` in `tests/nightly/test_chain.py`.
