# Quoted values with a line break at both ends were refused

**Found by:** a model that tested input formats independently.

**Symptom:** A valid CSV file of 69 MiB failed because no row start could be determined.

**Cause:** The parse that takes closing quotes for opening ones never meets the true one.

**Fix:** A parse with more malformed rows than `data.max_skipped_row_count` is dropped, which is exact for
every job that succeeds. Choosing the parse with the fewest errors was rejected, because the rows would depend
on where a worker enters the file. If millions of rows may be skipped, or both parses have the right number of columns,
the search goes back until one parse remains, at most to the header. It streams the text, and the ranges of one reader
share the row starts that it finds.

**Cost:** Each worker may read such a file from its start, as it would a compressed one. On 166 MiB, `reference` scanned
it three times, and took 125 s of CPU time instead of the 53 s without skipping.

**Test:** `test_values_with_line_breaks_at_both_ends_need_no_long_lookbehind` in
`tests/data/formats/text/test_damaged_text.py`, and `test_shuffled_ranges_with_two_parses_have_each_row_once` in
`tests/data/formats/delimited/test_ambiguous_quotes.py`.
