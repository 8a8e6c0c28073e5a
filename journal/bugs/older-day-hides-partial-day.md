# An older conversion day hid a partial day from the gate

**Found by:** a model that tested release 785eb06d.

**Symptom:** With two unconditional labels, a night with a tenth of its new day was promoted.

**Cause:** The gate took the row count of the largest head.

**Fix:** It takes that of the head with the shortest window. Checking every head would refuse a day a second time when its
conversions close.

**Test:** `tests/nightly/test_input_shapes.py::test_head_on_older_rows_hides_no_fault_of_the_new_day`
