# A deletion under one path drops the late file of another

**Found by:** a model that tested the chain fixes after release 785eb06d. That release did not have the bug.

**Symptom:** With `registry.late_rows = "skip"`, 2% of a day's rows were deleted from `web` while that day's file of `partner`
arrived. None of its rows was trained.

**Cause:** An added file may replace the removed files of any path. Without an exact subset, all files of an hour were mixed.

**Fix:** A file under a path that has lost nothing at its times is new if the other paths have replaced over 75% of the day's
differing rows, and are closer to the trained count without it. This is a judgement by counts, and no proof.

**Still open:** Otherwise `registry.late_rows` decides, because a compaction into another path with deleted or late rows gives
the same files. So `"skip"` leaves out a late file that arrives in the night in which another path loses that whole day.

**Test:** `test_late_file_beside_a_deletion_in_another_path_is_trained` in `tests/nightly/test_late_rows.py`, and the strict
expected failure after it.
