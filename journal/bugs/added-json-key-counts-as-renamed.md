# A JSON key that was added within a training file counted as a renamed one

**Found by:** a model that checked the refusal of renamed keys.

**Symptom:** After a sibling key was added halfway through a training file, `predict` refused 70 of 200 single
training rows, and said that training had not seen that key.

**Cause:** The known keys came from the first MiB of up to 16 files, which could exclude the last file.

**Fix:** They also come from the last file, and from about 128 spaced parts of 64 KiB that include the ends of the files.
Compressed input of up to 64 MiB gives a part for every MiB. The message speaks of the sampled rows. A job with nested
JSON keys reads and parses about 8 MiB more during inspection.

**Status:** Fixed. Those parts still missed rare keys, and are deleted. The export has the keys of
[all rows](../input-profile.md).

**Test:** `test_unsampled_json_key_is_no_renamed_one` in `tests/data/profile/test_observed_values.py`.
