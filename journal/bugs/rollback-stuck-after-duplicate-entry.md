# A duplicate entry disabled `registry rollback`

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After a 404 of 0.5 s, `promote` added two entries. Each `rollback` then exited with 0 and changed
nothing.

**Cause:** `create_entry` read its own write once, and took the next number after a 404. The rollback then
selected the duplicate, which was already served.

**Fix:** `create_entry` returns the record that its write has established. A rollback skips entries with the
served digest, which also covers stored duplicates and a repeated night with an identical model.

**Test:** `tests/nightly/test_transient_errors.py::test_brief_404_of_a_new_entry_does_not_duplicate_it` and
`test_rollback_skips_a_stored_duplicate`
