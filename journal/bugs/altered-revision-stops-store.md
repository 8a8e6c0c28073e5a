# One altered response stopped a healthy store machine

**Found by:** a model that inverted bits between two store machines of an emulator.

**Symptom:** The peer stored a change count that was too high, and the healthy machine exited with "lacks writes" at every start.

**Cause:** The response with a directory's revisions had no checksum.

**Fix:** It has one in a header. A mismatch counts as a lost connection, so the request is repeated.

**Test:** `tests/emulator/test_admin.py`.
