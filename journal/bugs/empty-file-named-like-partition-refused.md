# An empty object that is named like a partition is refused

**Found by:** a model that tested the recent fixes to tables and expressions independently.

**Symptom:** With one object for each day, the empty object `dt=2026-03-04` gives "no input file matches".

**Cause:** It counts as the marker of a directory.

**Status:** open. The file of a day without rows and the marker of a day whose files are missing have the same
key and size. Accepting both would silently train without that day. A name with an extension is a file.

**Test:** `test_empty_object_that_is_named_like_a_partition_is_a_file` in
`tests/service/preparation/test_table_selection.py`, which is expected to fail.
