# A deleted last entry served an older model

**Found by:** a model that tested the nightly chain independently.

**Symptom:** Without both copies of entry 2, `registry export` wrote model 1, and the next night became a
second model 2.

**Cause:** Only the two copies showed that a number was taken.

**Fix:** An empty marker under `backups/numbers/` follows each entry. Its key has the number, the restored
number and the run, so corruption cannot alter it. A promotion gives all entries their markers and missing
copies, for about 3 GETs per entry. Until then, an older registry consults the outcomes of its runs. Doing
that always was rejected, because runs may expire and a rollback has none.

**Test:** `tests/nightly/test_transient_errors.py::test_deleted_last_entry_keeps_its_number`
