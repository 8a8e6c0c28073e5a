# An empty part disabled the check for lost events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** With an empty first part in each hour, as Spark writes, a day of null keys trained as negatives.

**Cause:** Any file without records declared its hour to be empty.

**Fix:** Beside files with records, only a file named `empty` does.

**Test:** `tests/preparation/join/test_lost_events.py::test_an_empty_part_beside_other_files_declares_nothing`
