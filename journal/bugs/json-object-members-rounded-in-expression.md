# Numbers inside JSON objects were rounded

**Found by:** a model that tested clients and serving independently.

**Symptom:** `attrs['discount'] = 0` kept every row if the first file had only integers.

**Cause:** `from_json` rounds or drops a value that does not fit the sampled type, so inspection never saw a
reason to choose another.

**Fix:** From feature version 4, members are parsed as strings and pass the same checked conversion as a
column. `from_json_strict` was rejected, because it refuses absent keys.

**Test:** `test_member_of_a_json_object_has_the_type_of_all_files` in
`tests/data/expressions/test_expression_sources.py`.
