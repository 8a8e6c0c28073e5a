# Stray quotes merged rows of a TSV file

**Found by:** a model that tested input formats independently.

**Symptom:** A file without quoting trained on 2,100 of 3,000 rows with exit status 0.

**Cause:** A value that starts with a quote and a later one that ends with one are also one valid quoted
value.

**Fix:** A row of TSV is malformed if it has several lines and each of them has all columns. The error names
`data.quoting`. Reading the lines as rows was rejected, because the same bytes may be one value, whose author
could then inject rows.

DuckDB, pandas and Arrow all merge such rows of CSV silently: each read 21 of 23. Commas are common in text, so a row of
CSV is malformed only if it has three or more lines, each with all columns and the label `0` or `1`. The cost is that a
valid value which embeds such rows is refused too.

**Earlier status:** Open for CSV if the quotes are in adjacent rows, the labels have another form, or a file to score has no
label column. With the header
`label,a,b`, the lines `1,2,"large` and `0,4,55"` are two rows, but `1,2,"price` and `1,000,000"` are one.
A stricter rule [refused valid files](quoted-addresses-are-malformed.md) and was removed.

**Status:** fixed. A file with [two parses](../quoting.md) is refused unless `data.quoting` decides.

**Test:** `tests/data/formats/delimited/test_ambiguous_quotes.py`.
