# Another letter case hid a lost column from the gate

**Found by:** a model that tested the nightly chain independently.

**Symptom:** A night whose job spelled `user` as `USER` was promoted, although that column had become null.

**Cause:** The presences of two nights were matched by their literal names, unlike the weights.

**Fix:** Both use the folded name.

**Test:** `tests/nightly/test_input_checks.py::test_lost_column_is_refused_in_another_letter_case`
