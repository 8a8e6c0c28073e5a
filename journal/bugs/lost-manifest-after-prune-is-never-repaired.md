# A pruned run without its newest manifest never resumed

**Found by:** a model that checked recorded client histories independently.

**Symptom:** Each `resume` stalled while its workers repeated requests, and `verify` passed with no intact
version.

**Cause:** The latest version then seemed to be a pruned one, whose successor the workers awaited.

**Fix:** `prune` leaves [the marker](version-decreases-after-manifest-deletion.md) of the version that it
keeps. `verify` thus reports the manifest, and `resume` replays from version 0.

**Test:**
`tests/simulation/test_lost_records.py::test_deleted_newest_manifest_is_reported_and_computed_again[True]`
