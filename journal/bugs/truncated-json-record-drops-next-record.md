# A truncated JSON record took the next one with it

**Found by:** a model that reproduced the known limits independently.

**Symptom:** Without separators, skipping 100 truncated records dropped 200.

**Cause:** Skipping ended at a closing brace, and the first one belonged to the next record.

**Fix:** The skipped text is searched for a valid object with a key of the job that a record or the line's end
follows. Where a nested object could stand, it needs half of the job's keys.

**Status:** fixed. That search is [deleted](../quoting.md#json). Such an object is skipped and counted.

**Test:** `tests/data/formats/text/test_damaged_text.py`.
