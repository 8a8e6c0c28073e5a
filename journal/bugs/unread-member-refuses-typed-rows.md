# A model of JSON lines refused Parquet for an unread timestamp

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** With `items[1].id`, the same rows were refused as Parquet, Arrow and Polars if the items also had a time.

**Cause:** The struct type of training has every sampled member, and a time as a string. A timestamp cannot become that string, whose notation is unknown.

**Fix:** A timestamp or date becomes a string in any notation, unless an expression or a feature can see that text. `convert_times` proves that from the
[marked types](derived-time-member-is-no-string.md): the member may only be selected, tested for null, or compared as a time. Members with the same
time type share that decision. Exports of earlier releases record no times, and still refuse such rows.

**Tried and undone:** Such a member was replaced in rows to score if the expression had one result with null and with a string in its place. Both are
equal in all elements, so `list_sort(views)[-1].ad` lost its order by time, and 2,592 of 4,000 predictions were silently wrong. A cast would give another
text.

**Test:** `tests/data/expressions/test_unread_times.py`, which compares five typed forms with JSON lines, and
`test_time_in_a_json_object_may_be_a_timestamp_in_rows_to_score` in `tests/data/formats/test_ordinary_records.py`.
