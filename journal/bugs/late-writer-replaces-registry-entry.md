# A late write gave a model number to another run

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After two deletions and a delayed PUT, `registry export --number 1` wrote a run whose promotion
was never confirmed.

**Cause:** A first copy without a backup was accepted.

**Fix:** The markers of [deleted-last-entry-serves-older-model](deleted-last-entry-serves-older-model.md) name
each number's run. An entry that disagrees is damaged.

**Test:** `tests/nightly/test_transient_errors.py::test_deleted_last_entry_keeps_its_number[True]`
