# A JSON function saw the keys of other rows

**Found by:** a model that tested clients and serving independently.

**Symptom:** `json_exists(attrs, '$.coupon')` was true for every dict of a batch in which one had that key.

**Cause:** Dicts became one struct with the keys and the number types of all rows, which was then serialized.

**Fix:** Inspection records the columns that came from JSON, and each of their dicts is serialized alone. A
typed struct is serialized without null members. Its reader has already merged null with absent, and integers
with floats, which cannot be undone: `[{"a": null}, {"a": 1}]` and `[{}, {"a": 1}]` give equal Arrow tables.

**Test:** `test_parsed_record_is_scored_like_its_json_text` in `tests/data/expressions/test_expression_sources.py`.

A struct whose two readings give different results is now refused: `test_json_function_refuses_a_struct_with_two_readings` in
`tests/data/features/test_value_identity.py`.
