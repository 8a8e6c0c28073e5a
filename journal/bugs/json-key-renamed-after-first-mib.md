# A renamed JSON weight became a weight of 1

**Found by:** a model that tested the known limits independently.

**Symptom:** Downsampled logs whose weight key was renamed within a file gave a calibration of 1.57.

**Cause:** Only a file's first MiB was checked for the job's keys.

**Fix:** If most of a file's first 256 records have a required key of the weight or the filter, more than
1,000 consecutive records without it are an error, provided that they are dropped or get the weight 1. An
explicit `null` and `data.optional_columns` are accepted. Features are not checked, because a file that is
sorted by platform lacks some for long stretches.

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
