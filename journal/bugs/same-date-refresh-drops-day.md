# A second run of a date removed a day from the chain

**Found by:** a model that tested the operator's tools independently.

**Symptom:** After an afternoon run on other logs, the served chain lacked the rows of that morning's night.

**Cause:** Every run of a date counted as a repetition, and continued from a model of an earlier date.

**Fix:** A run replaces a model of its date only if it names that model's input again or cannot continue it. It is refused
if that would drop a model with entirely other rows. Two runs that overlap in time still start from one base, and the
later promotion replaces the earlier one.

**Test:** `tests/nightly/test_chain.py::test_second_run_of_a_date_on_other_rows_continues_the_first`.
