# Directory markers crashed `prune`

**Found by:** a model that tested upgrades and restores independently.

**Symptom:** After a restore by a tool that writes markers, `prune --all` ended with a `ValueError`.

**Cause:** Markers were listed as objects whose keys have fewer segments than those of slices.

**Fix:** `S3Store` omits the markers of directories that have objects, and `prune` ignores the keys that
emptied directories leave.

**Test:** `tests/storage/test_directory_markers.py`.
