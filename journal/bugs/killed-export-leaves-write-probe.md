# A killed export left its write probe at the URL

**Found by:** a model that tested release 785eb06d.

**Symptom:** Objects named `.RANDOM.tmp` stayed beside the model.

**Cause:** Each probe had a name of its own, which no later export knew.

**Fix:** All probes have one name, so the next export deletes it.

**Test:** `test_export_deletes_the_write_probe_of_a_killed_one` in `tests/service/test_overlapping_exports.py`.
