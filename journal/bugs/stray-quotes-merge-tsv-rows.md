# Stray quotes merged rows of a TSV file

**Found by:** a model that tested input formats independently.

**Symptom:** A file without quoting trained on 2,100 of 3,000 rows with exit status 0.

**Cause:** A value that starts with a quote and a later one that ends with one are also one valid quoted
value.

**Fix:** A row of TSV is malformed if it has several lines and each of them has all columns. The error names
`data.quoting`. Reading the lines as rows was rejected, because the same bytes may be one value, whose author
could then inject rows.

DuckDB, pandas and Arrow all merge such rows of CSV silently: each read 21 of 23. Commas are common in text, so CSV
needs [more evidence](../../docs/reference/input.md#stray-quotes). A first fix required three lines with the label `0` or
`1`, and missed adjacent rows, `", "` and other labels. The rule is now stricter unless the file's start proves that its
writer quotes, as free text with commas does almost at once.

**Cost:** A valid value that embeds such rows is refused too. Of random files whose text has a comma after three of seven
words, 17 of 5,500 with one row were refused, and none of 3,410 with 10 or 3,000 rows.

**Status:** Open where the bytes are an ordinary value too. With the header `id,a,b`, the lines `1,2,"large` and `0,4,55"`
are two rows, but `1,2,"4 Main St` and `York, PA, 17401"` are one. In a sweep, no rows merged with a binary label or
with five or more columns. A writer that quotes some values and leaves stray quotes in others gets only the first fix.

**Test:** `test_rows_between_stray_quotes_of_tsv_are_not_merged` in `tests/data/text/test_damaged_text.py`, and
`tests/data/text/test_ambiguous_quotes.py`, where `test_stray_quotes_that_resemble_a_value_are_an_error` is expected to
fail.
