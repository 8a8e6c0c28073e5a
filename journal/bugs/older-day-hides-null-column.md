# An older conversion day hid a null column from the gate

**Found by:** a model that tested release 785eb06d.

**Symptom:** With two labels on raw streams, nights whose new day had lost a column were promoted.

**Cause:** The presence was counted over the rows of all heads, including the older day whose conversions had closed.

**Fix:** With several labels and events, workers count the rows of the unconditional head with the shortest window, which
sees each row first. That copies those rows once more in the first epoch (cost not measured).

**Test:** `tests/nightly/test_input_shapes.py::test_head_on_older_rows_hides_no_fault_of_the_new_day`
