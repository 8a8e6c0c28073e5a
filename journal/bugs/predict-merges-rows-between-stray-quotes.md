# `predict` merged the rows between two stray quotes

**Found by:** a model that tested the recent fixes independently.

**Symptom:** Of 3,000 rows of CSV, 900 got no prediction, so all later ones were misaligned.

**Cause:** The [check for such rows](stray-quotes-merge-tsv-rows.md) needs the label column, which `predict` ignored.

**Fix:** The check uses that column if the file has it.

**Earlier status:** open without it, since lines of text with commas then look like rows.

**Status:** fixed. A file with [two parses](../quoting.md) is refused unless `data.quoting` decides.

**Test:** `tests/data/formats/delimited/test_ambiguous_quotes.py`.
