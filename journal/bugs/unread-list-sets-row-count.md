# An unread list sets the row count of a dict of scalars

**Found by:** a model that tested serving

**Symptom:** `predict({"ad": 1, "user": {"tags": [1, 2, 3]}})` returns the row's correct prediction three times if the model does not read `user.tags`, and no prediction
for an empty list. If the model reads another member of `user`, a column of another length is refused. A list of dicts is not affected.

**Cause:** If no column that the model reads has a value for each row, any other column gives the row count.

**Fix:** None is possible from the request alone. `{"site": "a.com", "ad": {"id": [1, 2, 3]}}` has the same shape, and must give three predictions also with a model that does not
read `ad.id`. The serving guide says to pass one row as `[row]`.

**Test:** `test_unread_nested_list_does_not_set_the_row_count` in `tests/models/serving/test_request_forms.py` is expected to fail.
