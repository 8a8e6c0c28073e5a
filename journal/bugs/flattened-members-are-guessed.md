# The check of flattened members guessed from names and types

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A model with `user->>'plan'` and the flat feature `user.id` refused its own training file. Flattened rows
were still read as null in training, late in JSON lines, in Parquet whose null parent was int64, and by earlier exports.

**Cause:** Any name with the prefix counted as a member of a map or JSON object, but only in exports that record
`JSON.object`. Parquet's flat column was not read, and only the head of JSON lines to score was checked.

**Fix:** A flat column is a member if an expression reads its key, which needs no recorded type. It is then read and
checked in each row, also in training. An expression that reads both forms is exempt. For an expression that reads the
whole object, the struct type lists the members. Without one, any flat column with the prefix that the job does not
read is a member in rows to score, and none is in training.

**Test:** `tests/data/arrow/test_flattened_members.py`.

**Cost:** A batch of JSON lines with a null object that an expression reads is searched once more for flat keys.

An expression such as `page IS NULL` names no key, so scoring refuses an unread column such as `page.id` beside a null `page`. Counting only the
recorded keys of training as members was tried and undone, after a model found that a flattened object with only new keys was then
scored as null (0.07 instead of 0.94, measured). `{"page": null, "page.id": 1}` is either such a row or one with an unrelated column.
`test_flattened_member_of_a_whole_json_object_is_refused_also_if_training_lacked_it` shows it.

**Still open:** That refusal stays, and training reads flattened rows as null for such an expression, as DuckDB does. No rule can
fix the latter either. `{"page": null, "page.kind": "a"}` is a flattened row in one log, and in another a row without a page beside a
[filled copy](filtered-rows-are-refused-as-flattened.md), for which null is right and a refusal would be a regression.
`test_keys_of_a_whole_json_object_tell_its_flattened_members` is expected to fail for both.
