# Events could not read a renamed key with `coalesce`

**Found by:** a model that tested clients with raw streams.

**Symptom:** With the key `coalesce(impression_id, imp_id)`, the error asked for `data.optional_columns`, which listed both names.

**Cause:** `create_stream_config` passed on only the name of the key.

**Fix:** A table of events with a filter or a derived column gets all optional columns, except a time that is not derived.

**Cost:** An input of a derived time may now be absent if it is listed. Such events are treated like any others without a time.

**Test:** `test_a_renamed_column_of_events_is_read_with_coalesce` in `tests/data/join/test_join_refusals.py`.
