# A full disk corrupts the ledger of invocations

**Found by:** a model that tested the emulator and its machines independently.

**Symptom:** After the disk was briefly full, no emulator started on the directory again.

**Cause:** The ledger ignored a short write, so the next record continued a partial line. Loading
tolerated a partial line only at the end of the file.

**Fix:** Unwritten bytes stay in a buffer and precede the next record. Loading skips any line that does
not decode, so a directory that is already damaged opens too.

**Test:** `tests/emulator/functions/test_ledger.py`
