# A corrupt replay record blocked a repaired run

**Found by:** a model that checked recorded client histories independently.

**Symptom:** `status`, `resume` and `export` exited with 1, although every slice was intact.

**Cause:** Each command reads the record of the last replay, and nothing could replace it.

**Fix:** The record equals the manifest except for its generation, so a reader derives it from the manifest
and the key. The slices are still checked against their digests. If the round was restarted in a later
generation, the version counts as damaged, and is replayed.

**Test:** `tests/simulation/test_lost_records.py::test_corrupt_replay_record_keeps_its_version_readable`
