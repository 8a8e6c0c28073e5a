# A late duplicate with an earlier time loses a row of the second head

**Status:** open, also in release 785eb06d. No fix was tried.

**Found by:** a model that tested chains on raw streams independently.

**Symptom:** The click head has trained on a row. Its duplicate with an earlier time arrives in the night whose conversion cutoff is between
the two times. The conversion head never trains on that row: 186 of 186 such rows were lost.

**Cause:** The trained record wins that night's join and is still open, but the chain records the late file as trained up to the cutoff. In the
next night both files count as trained, so the lower time wins, and that record is flagged as trained.

**What a fix needs:** If both records arrive in one night, the lower one is really trained, and the chain's record has the same intervals. Only
the order of arrival separates the two cases. So the record needs each file's first night, and the join has to rank duplicates by it.

**Test:** One case of `test_second_head_trains_a_row_whose_earlier_duplicate_is_late` in `tests/nightly/test_open_chain_bugs.py` is expected to fail.
