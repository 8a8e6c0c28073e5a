# An old export with a name below a map key could not predict

**Found by:** a model that reviewed the fix for [names below a map key](field-below-map-key-is-null.md).

**Symptom:** An export of 785eb06d with `checks.fraud.verdict IS NULL` failed with "Malformed JSON".

**Cause:** That release took `fraud.verdict` for one key, and stored the type of the map's values for the name. The corrected reader
returned the field's text, which was then parsed as a struct.

**Fix:** Before feature version 6, a name whose stored type is a struct or a map ends with its key, as it did in training.
The first attempt covered only Arrow input, so dicts and pandas still failed.

**Test:** `test_a_name_keeps_the_type_that_it_had_in_feature_version_5` in `tests/data/expressions/test_dotted_map_keys.py`.
