# A large integer time selects a later duplicate

**Found by:** a model that tested release 785eb06d.

**Symptom:** Above 2^53, a record that is 1 later can replace the earliest one of its `row_id`.

**Cause:** Times are doubles, so both are equal and the listing decides.

**Status:** open.

**Test:** `tests/data/join/test_joined_rows.py::test_integer_times_beyond_a_double_select_the_earliest_record`
