# An object inside a truncated JSON line became a row

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** Elements of a `history` array were trained on with their own labels.

**Cause:** The search for a record that follows a truncated one accepted any object with half of the job's
keys.

**Fix:** Where a nested object could stand, a record needs all of the job's keys, or half of them and the first key of
the truncated one. It must also show that no such object belongs there, by having another kind of value at that path
itself. If its own value is absent, null or empty, the bytes fit both the end of a recursive record and a next record.
The object is then skipped and counted. A first fix looked only for the top-level key, so an element with
`"history": []` became a row, and a record without an optional key was skipped uncounted.

**Cost:** Such a line counts twice although it may be one record. A record whose value at that path is null or empty is
skipped although it may be valid. That was so for 8 and for up to 30 of 1,000 random truncations.

**Earlier status:** Open for two cases with the same bytes as their opposites. `{"label": 0, "parent": {"label": 1, "parent": 17}`
gives a row, since that is how any truncation before a scalar looks. And a record is skipped uncounted if it stands at a
value and has too few of the job's keys, or stands in an array, has an empty one itself and is followed by a comma.
Counting those would count most truncated lines with nested objects twice.

**Status:** fixed. That search is [deleted](../quoting.md#json). Such an object is skipped and counted.

**Test:** `tests/data/formats/text/test_damaged_text.py`.
