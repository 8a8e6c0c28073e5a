# A JSON key that was added within a training file counted as a renamed one

**Found by:** a model that checked the refusal of renamed keys.

**Symptom:** After a sibling key was added halfway through a training file, `predict` refused 70 of 200 single
training rows, and said that training had not seen that key.

**Cause:** The known keys came from the first MiB of up to 16 files, which could exclude the last file.

**Fix:** They also come from the last file, and from about 128 spaced parts of 64 KiB that include the ends of the files.
Compressed input of up to 64 MiB gives a part for every MiB. The message speaks of the sampled rows. A job with nested
JSON keys reads and parses about 8 MiB more during inspection.

**Status:** open for a key outside those parts. Larger compressed files can be decoded only from their start, and
knowing every key would need a pass over all rows.

**Test:** `test_key_that_was_added_within_a_training_file_is_known` in `tests/data/expressions/test_expression_sources.py`.
`test_key_of_one_training_row_is_known` is expected to fail.
