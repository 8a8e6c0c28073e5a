# Stray quotes merged rows of a TSV file

**Found by:** a model that tested input formats independently.

**Symptom:** A file without quoting trained on 2,100 of 3,000 rows with exit status 0.

**Cause:** A value that starts with a quote and a later one that ends with one are also one valid quoted
value.

**Fix:** A row of TSV is malformed if it has several lines and each of them has all columns. The error names
`data.quoting`. Reading the lines as rows was rejected, because the same bytes may be one value, whose author
could then inject rows. CSV is unchanged, because its writers quote, and commas are common in text.

**Test:** `test_rows_between_stray_quotes_of_tsv_are_not_merged` in `tests/data/text/test_damaged_text.py`.

For the open case, `test_rows_between_stray_quotes_of_csv_are_read_or_counted` in
`tests/data/text/test_ambiguous_quotes.py` is expected to fail.
