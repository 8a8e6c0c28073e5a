# The gate compared a first hourly run with a 24th of a day

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A busy hour with 30% of its rows was promoted, and a complete quiet one refused.

**Cause:** Without `train_range`, only entries of the same hour were compared.

**Fix:** Without such entries, the gate uses the hours of the chain's record, except those that stand for whole days.

**Test:** `test_first_hourly_path_is_compared_with_that_hour_of_its_chain` in `tests/service/scheduling/test_hourly.py`.
