# A large integer time selects a later duplicate

**Found by:** a model that tested release 785eb06d.

**Symptom:** Above 2^53, a record that is 1 later can replace the earliest one of its `row_id`.

**Cause:** Times are doubles, so both are equal and the listing decides.

**Fix:** The join's reader also returns `RowBatch.time_ranks`, which it computes from the stored integers or digits. A rank is
the bits of the double below 2^52, and counts the integers from there to 4e18. The 64 bits of a record's time cannot hold all
integers and all doubles, so a larger integer that no double holds is refused. The join reads the time column even if a file's
bounds are one double. `KeyInput.has_time_ranks` keeps the answers of earlier runs.

**Rejected, by reading:** Refusing ties among large times would refuse exact duplicates with epoch nanoseconds. Sending the
remainder in a record's entry would take 11 bits from its position.

**Cost:** A file with one numeric time has that column decoded. The records have the same size.

**Test:** `test_integer_times_beyond_a_double_select_the_earliest_record`, `test_integer_times_have_one_order_in_all_formats` and
`test_ranks_have_the_order_of_the_exact_numbers` in `tests/preparation/join/test_joined_rows.py`.
