# A field below the `value` of entries made Parquet look corrupt

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `event_params.value.string_value` on a list of key-value structs gave "corrupt or truncated Parquet data".

**Cause:** `_has_key` took the whole rest of the name for a map key, and its first part for a field of the entries.

**Fix:** If the values are nested, a name that continues below `value` is a field of the entries, and so a list, in every reader.

**Test:** `test_field_below_the_value_of_entries_is_a_list` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** In a list of entries in JSON lines, a map key that starts with `key.` or `value.` cannot be read.
