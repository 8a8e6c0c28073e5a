# The expiry of old logs with wrong clocks refuses a night

**Status:** open. Release 785eb06d has it too. No row is lost or repeated, and `registry.late_rows = "train"` resolves it.

**Found by:** a model that ran weeks of nights on logs in which 1% of the rows had a wrong device clock.

**Symptom:** A lifecycle rule deleted a partition 10 days before the range. The next night was refused, because the new day's file
"may have late rows among those that its chain has trained on".

**Cause:** The deleted file had a trained row in an hour of the range, and the new file has another row in that hour. The counts are
those of a rewrite that has deleted some rows and added others, which the guide calls ambiguous.

**Considered:** The day's sample of 256 hashes has almost none of those few rows. A search for a subset of the new rows with the missing
checksum is exact only for a few rows an hour, and cannot exclude a copy of some of them. Calling a file new because most of its rows are
would train a compaction's rows again whenever it adds a new day. None of these was built.

**Test:** `test_expiry_of_an_old_file_with_a_wrong_clock_needs_no_key` in `tests/nightly/test_open_chain_bugs.py` is expected to fail.
