# Quoted lines are refused as rows

**Found by:** a model that fixed related bugs.

**Symptom:** The lines of a valid quoted value look like rows.
The row counts as malformed.

**Cause:** Two stray quotes give the same bytes.

**Earlier status:** open. No fix was tried.

**Status:** fixed. A file with [two parses](../quoting.md) is refused unless `data.quoting` decides.

**Test:** `tests/data/formats/delimited/test_ambiguous_quotes.py`.
