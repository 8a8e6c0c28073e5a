# A large join with one event file was refused

**Found by:** a model that tested release 785eb06d.

**Symptom:** All sampled rows counted as open.

**Cause:** The cutoff was estimated from the first events of each file.

**Fix:** The end of the newest file is sampled too, unless that needs over 128 MiB of one compressed file.

**Test:** `tests/service/submission/test_joining.py::test_the_estimated_cutoff_is_at_the_end_of_a_single_event_file`
