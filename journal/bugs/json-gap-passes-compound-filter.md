# A compound filter silently dropped JSON lines that had lost a key

**Found by:** a model that tested the recent fixes independently.

**Symptom:** With `is_bot IS FALSE OR country = 'us'`, or a derived `CASE`, 2,000 consecutive rows without `is_bot` were
dropped without an error.

**Cause:** A gap counted only if the filter was null, or a condition read nothing but absent keys.

**Fix:** An absent value counts as unknown, and `expressions/absences.py` propagates that through the filter and its
derived columns for each row. A gap is an error if one of its rows is dropped with an unknown result. This also covers a
gap of which the filter keeps other rows, which every earlier check accepted. A construct without a rule of its own is
unknown, so an omission gives an error and never a lost row.

A first fix evaluated the gap with values from other records. It failed in a range that starts inside the gap, and if
the filter [drops those values too](json-gap-escapes-example-values.md).

The first version of this rule refused `old_key > 5 OR new_key > 5` after a rename. An operand of `OR` now stands in for
the others if it reads a key that the row has and most of the first rows lack.

**Cost:** A filter whose result only seems to depend on the key, such as `greatest(a, b) < 5` with `b = 9`, is refused
until the key is optional.

**Test:** `tests/data/formats/jsonl/test_key_presence.py`, which also compares random filters with DuckDB.
