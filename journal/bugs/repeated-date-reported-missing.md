# A running repetition made a good night `missing`

**Found by:** a model that tested the operator's commands independently.

**Symptom:** A date that awaited approval became `missing` while another run of it was running.

**Cause:** A running run ranked above a succeeded one.

**Fix:** A running run is shown only if the date has no good outcome without it. Ranking good outcomes first was
tried, and hid the refused repetition of a model that awaited approval.

**Test:** `tests/service/scheduling/test_outcomes.py::test_running_repetition_does_not_hide_a_good_outcome`
