# A model of JSON lines refused Parquet for an unread timestamp

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** With `items[1].id`, the same rows were refused as Parquet, Arrow and Polars if the items also had a time.

**Cause:** The struct type of training has every sampled member, and a time as a string. A timestamp cannot become that string, whose notation is unknown.

**Fix:** In rows to score, such a member is replaced if the expression does not name it, and has one result with null and with a string in its place.
Analysing the expression alone was rejected, because a lambda or `to_json` can read a member without its name. A cast would silently give another text.

**Test:** `test_unread_member_of_a_json_object_may_have_another_type` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** The expression is evaluated three times for such rows.
