# Identifiers were compared as compact dates

**Found by:** a model that tested the input fixes independently.

**Symptom:** `campaign > '100500'` dropped `10010001`, and kept 1,000 rows where DuckDB keeps 3,000.

**Cause:** A compact date could have any year of two digits and the days 00 to 39.

**Fix:** Only values with a year of four digits, and a month, day and hour in range, leave the numeric order.

**Cost:** `hour >= '141025'` compares `14102401` as a number, as in 64e03f7. Identifiers that are such dates, as
`20010101` and `'200501'` are, still count as dates.

**Status:** fixed. Text with [two orders](../expression-types.md#orderings-with-two-readings) is refused unless `data.column_types` decides.

**Test:** `tests/data/expressions/test_expression_types.py`.
