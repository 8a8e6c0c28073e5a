# `evaluate` crashed on a date as its cutoff

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `label_cutoff=datetime.date(...)` raised `TypeError`, although a job accepts it.

**Cause:** The value was parsed as text without a conversion.

**Fix:** It is converted to its ISO text.

**Test:** `test_label_cutoff_may_be_a_date_or_a_timestamp` in `tests/service/serving/test_evaluation_input.py`.

**Cost:** None measured.
