# A filter with `coalesce` dropped JSON lines that had lost a key

**Found by:** a model that tested the recent fixes independently.

**Symptom:** `coalesce(country = 'de' AND price > 0, false)` silently dropped 2,000 rows without `country`.

**Cause:** To accept `coalesce(geo, country)`, the [check](json-gap-passes-compound-filter.md) exempted every operand of
`coalesce` but the last.

**Fix:** An operand is exempt only if a later one reads a column.

**Test:** `tests/data/formats/jsonl/test_key_presence.py::test_lost_key_is_refused`.
