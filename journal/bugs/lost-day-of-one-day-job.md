# A job on one day accepted the loss of that day's events

**Found by:** a model that tested the fixes of the join after release 785eb06d.

**Symptom:** It succeeded with 5 of 4,190 positive rows.

**Cause:** The usual rate came from the remaining matches, and days without selected rows were ignored.

**Fix:** The stream is compared with its events of up to eight days around the rows. The same comparison accepts the closed hours
of such a day.

**Test:** `tests/preparation/join/test_lost_events.py::test_the_only_selected_day_is_compared_with_the_other_days`
