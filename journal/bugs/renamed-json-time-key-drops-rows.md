# A renamed JSON key of the time dropped rows

**Found by:** a model that tested release 785eb06d.

**Symptom:** Without a range, all rows after the change counted as open.

**Cause:** The key was watched only for a range.

**Fix:** It is watched whenever times are read, also in events. Without a range, the rows must also
[lack their times](conditional-json-time-is-refused.md).

**Test:** `tests/data/times/test_row_times.py::test_a_renamed_json_key_of_the_time_is_refused_unless_it_is_read_or_filtered`
