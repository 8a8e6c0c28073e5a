# Quoted values with a line break at both ends were refused

**Found by:** a model that tested input formats independently.

**Symptom:** A valid CSV file of 69 MiB failed because no row start could be determined.

**Cause:** The parse that takes closing quotes for opening ones never meets the true one.

**Fix:** A parse with more malformed rows than `data.max_skipped_row_count` is dropped, which is exact for
every job that succeeds. Choosing the parse with the fewest errors was rejected, because the rows would depend
on where a worker enters the file. So such a file can still be refused if millions of rows may be skipped, or
if both parses have the right number of columns.

**Test:** `test_values_with_line_breaks_at_both_ends_need_no_long_lookbehind` in
`tests/data/text/test_damaged_text.py`.

For the open case, `test_values_with_line_breaks_at_both_ends_are_read_with_a_large_skip_limit` in
`tests/data/text/test_ambiguous_quotes.py` is expected to fail.
