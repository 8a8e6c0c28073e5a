# Versions in separate files were merged

**Found by:** a model that tested the input independently.

**Symptom:** `2.1` in one file and `2.10` in another both predicted 0.46, with click rates of 0.05 and 0.60.

**Cause:** Only two spellings within one file counted as evidence.

**Fix:** A writer of numbers pads all or none, so a file with `2.9` and `2.10` shows that the column has no numbers, and
the files are then compared with each other. Two inputs remain that cannot be told apart: a file of `2.1` and one of
only `2.10` are two versions, or one price from two writers. They stay merged. Comparing all files without that
evidence split 90 of 200 prices that one file had padded and another had not (measured).

**Test:** `tests/data/features/test_frame_spellings.py::test_versions_in_separate_files_are_distinct`.

**Status:** Fixed. Those two inputs are refused unless `data.spellings` [decides](../input-profile.md)
(`test_versions_or_prices_in_separate_files_need_a_declaration`).
