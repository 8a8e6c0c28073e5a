# Events could not read a renamed key with `coalesce`

**Found by:** a model that tested clients with raw streams.

**Symptom:** With the key `coalesce(impression_id, imp_id)`, the error asked for `data.optional_columns`, which listed both names.

**Cause:** `create_stream_config` passed on only the name of the key.

**Fix:** If `data.optional_columns` lists inputs of a derived key or time, the submission opens every file of the stream. Only if one lacks an input do they become
optional, and the first events of each such file must have a time and a key. The filter's inputs never become optional. A job that was accepted before is thus read as before.

A model that tested this fix found that a file without any of the names lost its clicks if the filter dropped all its first events. Such a file now needs one of the columns.

**Cost:** Such a job opens each file of events at submission. A file that lacks one name is refused if all its first events have a null key, as every such file was before.
`test_a_file_of_a_renamed_key_may_have_only_events_without_one` is expected to fail.

**Tried and undone:** A table of events with a filter or a derived column got all optional columns, except a time that is not derived. But a
column that was optional for the rows could also be the input of the events' time. A file of events without it then lost all its clicks
silently, where it had been refused. A safe rule must refuse a file that lacks every input of the time or of the filter.

**Test:** `test_a_renamed_column_of_events_is_read_with_coalesce` and the next two tests in `tests/preparation/join/test_join_refusals.py`.
`test_a_file_of_events_needs_the_input_of_its_time_although_rows_may_lack_it` guards against the undone rule.
