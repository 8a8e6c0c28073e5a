# A null parent's value depended on the format

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** With a serving value for `page.position`, a null `page` gave 0.361 in a Parquet file without that field,
and 0.393 in `pandas.read_parquet` of it. In Polars and Arrow, it depended on the other rows.

**Cause:** A struct type without the field gave the value to null parents, and readers infer that type from the rows.

**Fix:** A null parent is missing in every form, as in training and `evaluate`. Release 785eb06d had no rule by row:
JSON lines gave the serving value, and a table gave it only if no row had the key. Giving it to every null parent was
rejected, because it changes the predictions of logs that have the field. A feature such as `ad` is no parent of
`ad.size`.

**Test:** `test_data_frame_with_null_parents_has_the_predictions_of_its_file` in
`tests/service/serving/test_request_invariance.py`.

**Cost:** In requests without the field, a null parent no longer has the serving value, also with earlier exports.
That includes a parent that a table's constructor has filled with null. Parquet's parent column is read for its nulls.
