# A model of JSON lines refused Parquet for an unread timestamp

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** With `items[1].id`, the same rows were refused as Parquet, Arrow and Polars if the items also had a time.

**Cause:** The struct type of training has every sampled member, and a time as a string. A timestamp cannot become that string, whose notation is unknown.

**Tried and undone:** Such a member was replaced in rows to score if the expression had one result with null and with a string in its place. Both are
equal in all elements, so `list_sort(views)[-1].ad` lost its order by time, and 2,592 of 4,000 predictions were silently wrong. A cast would give another
text.

**Fix:** `list_read_paths` derives from the syntax which parts of a column an expression can depend on. It follows only subscripts, `len`, null tests
and the lambda of `list_transform`. Any other operation, such as `list_sort`, `nullif` or a comparison, reads its whole operand, and so does a derived
column's result. In rows to score, a typed time that training had as a string becomes null if no expression has a path to it or to an object around it.
Kept columns are unchanged. A member that is named [has the type of a column](json-member-lacks-type-of-column.md).

**Still open:** An expression that takes whole objects is still refused for such rows. For `list_sort` that is necessary, because the order
can depend on the notation. `list_filter`, a slice and `coalesce` only pass objects on, but the proof does not follow them.

**Test:** `tests/data/expressions/test_unread_times.py` compares five typed forms with JSON lines. Its `test_filtered_objects_may_have_an_unread_time` is expected to fail.
