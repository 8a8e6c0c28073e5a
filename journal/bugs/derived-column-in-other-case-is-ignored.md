# A derived column in another letter case was ignored

**Found by:** a model that reproduced the known limits independently.

**Symptom:** The feature `site` read the stored column although `data.derived` replaced `Site`.

**Cause:** The job's column lists match derived columns exactly, and stored ones in any case.

**Fix:** Such a job is refused. Resolving the name instead would silently change the features of stored
exports and of warm starts.

**Test:** `test_empty_or_ambiguous_column_name_is_refused` in `tests/data/expressions/test_expression_types.py`.
