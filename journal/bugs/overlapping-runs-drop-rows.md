# Of two overlapping runs, the chain kept only the rows of one

**Found by:** a model that built the record of a chain.

**Symptom:** Two runs continued from one base. Both were promoted, and the served model lacked the rows of the first.

**Cause:** The base is chosen at submission, and the gate checked only that it was not rolled back.

**Fix:** The spec records the registry's last number at submission. The gate refuses a warm start if a later model in the
incumbent's chain has rows that it lacks, unless it is a later repetition of the same input. Comparing the rows alone was
rejected, since it would refuse a deliberate `warm_start_run` and the replacements that a submission has accepted.

**Test:** `tests/service/scheduling/test_registry.py::test_overlapping_warm_start_drops_no_rows_of_the_chain`.
