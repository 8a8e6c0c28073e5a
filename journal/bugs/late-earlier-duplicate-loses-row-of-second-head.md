# A late duplicate with an earlier time loses a row of the second head

**Status:** fixed for files that keep their name and bytes. Release 785eb06d has the bug.

**Found by:** a model that tested chains on raw streams independently.

**Symptom:** The click head has trained on a row. Its duplicate with an earlier time arrives in the night whose conversion cutoff is between
the two times. The conversion head never trains on that row: 186 of 186 such rows were lost.

**Cause:** The trained record wins that night's join and is still open, but the chain records the late file as trained up to the cutoff. In the
next night both files count as trained, so the lower time wins, and that record is flagged as trained.

**Fix:** If both records arrive in one night, the lower one is really trained, and the chain's record has the same intervals. Only the order of
arrival separates the two cases. So with several labels, the record has each file's `arrival_time`: the end of the trained times in the night in which
the file was new. Among trained records, the join prefers the lower maximum of the record's time and its file's arrival time, and then the lower time.
That is the record which was trained first.

**Cost:** One optional integer for each file in the record and in the spec, and one more pass over the record at submission.

**Still open:** A file has no arrival time if an earlier release trained it, or if it is a rewrite or a copy of trained files. The lower time then wins as before.
A compaction of both records gives the same file for either order of arrival, so only a record of ids could decide.

**Test:** `test_second_head_trains_once_if_its_cutoff_separates_duplicates` in `tests/nightly/test_stream_chains.py`. Its case with a
late duplicate and a rewrite is expected to fail.
