# A deletion under one path drops the late file of another

**Found by:** a model that tested the chain fixes after release 785eb06d. That release did not have the bug.

**Symptom:** With `registry.late_rows = "skip"`, 2% of a day's rows were deleted from `web` while that day's file of `partner`
arrived. None of its rows was trained.

**Cause:** An added file may replace the removed files of any path. Without an exact subset, all files of an hour were mixed.

**Fix:** A file under a path that has lost nothing at its times is new if the other paths have replaced over 75% of the day's
differing rows, and are closer to the trained count without it. This is a judgement by counts, and no proof.

That judgement left out a late file under `"skip"` if another path lost the whole day. It also trained moved rows again if late
rows of their old path hid the loss, which at least 2 of 1,000 random histories showed. So the day's
[sample](../chain-record.md#sampled-rows) now decides first: the files are new if they have none of its rows although the lost rows
would have given 8, and they are not if they have several.

A model then showed that an archive with rounded times has none of the sampled rows either. So files within 25% of the lost row
count stay ambiguous, and `registry.late_rows` decides. A row that the rounding moves before the first trained time is new.

A change of features discards the samples of values. With `data.time`, the record also has a [sample of the times](../chain-record.md#sampled-rows),
and files that have none of its times are then judged as by the sample of values. Taking shared times for a move
[lost the rows of a second source](shared-times-drop-second-source.md), and was reverted.

**Still open:** A late file with the row count of a deleted day, and a move that changes every row and over 25% of their number. No fix is possible: the
original rows are gone, and such a file shares no sampled row with them, exactly like the late files of 3,500 rows in
`test_late_file_beside_a_large_deletion_in_another_path` and `test_late_source_with_the_same_times_is_new_beside_a_deletion`, which must be trained.
A fingerprint of every row would share none either.

The counts alone decide for a day without a usable sample: one of an earlier release, before the last 32, with many equal rows, or of other features
without distinct times. No sample can be drawn later from rows that are gone.

**Test:** The tests beside a deletion in `tests/nightly/test_late_rows.py` and `test_sampled_rows.py`. The latter has the
strict expected failures.
