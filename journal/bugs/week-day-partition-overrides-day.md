# A week_day partition replaced the day of a path

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** `year=/month=/day=/week_day=` was trained in the order of the weekdays.

**Cause:** A key with any prefix counted as a part of the date, and the last one was used.

**Fix:** A key without a prefix has precedence, and `week_day` is no day of the month.

**Test:** `test_first_path_states_its_interval` in `tests/data/order/test_path_times.py`.
