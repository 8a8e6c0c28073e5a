# An earlier export refused `2024-01-02T05+02`

**Found by:** a model that tested upgrades independently.

**Symptom:** An export of feature version 2 scored that text alone, but refused it beside a time without an offset.
Its own release scored both.

**Cause:** Arrow parses a batch of one kind, and DuckDB a mixed one. DuckDB needs minutes, which were added only to an
hour at the end of the text.

**Fix:** They are added before an offset too.

**Test:** `tests/data/expressions/test_mixed_timestamps.py`
