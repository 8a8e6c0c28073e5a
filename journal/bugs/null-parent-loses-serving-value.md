# A null parent lost its serving value

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A record without `page` had 0.59 in JSON lines, and 0.26 in a Parquet file without the field `position`.

**Cause:** A null parent made the member missing, but a table cannot tell null from absence.

**Status:** open. The fix was undone. Giving the value to every row of a struct type without the field made a null parent
[depend on the format](null-parent-depends-on-format.md). Giving it to every null parent was
[tried and undone](../rows-from-objects.md) too. The table has a null where the record had no key, as for a flat column.

No rule on a table can fix it. `pyarrow.Table.from_pylist` gives equal tables, including their metadata, for a record without `page`
and for one with `"page": null`. The first needs the serving value, and the second the missing value that training gave it: 0.277
and 0.141 (measured). Refusing null parents would refuse every ordinary log that has them. Dicts and JSON lines keep the difference.

**Test:** `test_typed_file_without_a_field_has_the_predictions_of_its_rows` in
`tests/service/serving/test_request_invariance.py`.
`test_one_table_stands_for_records_with_an_absent_and_with_a_null_parent` shows the two meanings, and
`test_table_of_records_keeps_the_serving_value_of_an_absent_parent` is expected to fail.
