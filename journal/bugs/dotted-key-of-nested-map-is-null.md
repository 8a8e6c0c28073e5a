# A map key with a dot was null if the map's values were nested

**Found by:** a model that reviewed the fix for [names below a map key](field-below-map-key-is-null.md).

**Symptom:** A filter on `"attributes.user.geo"['city']` kept 6,000 rows instead of 3,000. With struct values, the name was refused.

**Cause:** `ColumnSelector` divided the name by the column's type alone, which does not tell the key `user.geo` from `geo` below `user`.

**Fix:** It lists every reading that the type allows, and takes the one whose keys the batch stores. Two stored readings are refused.
Each reading costs one more comparison of the keys, only for dotted names in maps with nested values (not measured).

**Test:** `tests/data/expressions/test_dotted_map_keys.py`
