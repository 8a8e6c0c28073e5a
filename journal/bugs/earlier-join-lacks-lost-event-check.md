# A join of release 785eb06d had no check for lost events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** After an upgrade, a resumed join trained 12 hours without events as negatives.

**Cause:** The new rule needs counts that those answers lack, and the hourly rule was deleted.

**Fix:** Such a join keeps the hourly rule of its release.

**Test:** `tests/preparation/join/test_lost_events.py::test_a_join_of_an_earlier_release_is_refused_for_lost_hours`
