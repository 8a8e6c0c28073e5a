# Repairing a schedule dropped the missed night

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After `schedule` had replaced a corrupt record, today had no run, no date was listed, and
`--check` exited with 0.

**Cause:** The first date was lost with the record, and became tomorrow.

**Fix:** It becomes the earliest date with a submission, or else the last due date. A damaged schedule that
had not begun thus begins a day early.

**Test:**
`tests/service/scheduling/test_outcomes.py::test_replacement_of_a_damaged_schedule_keeps_the_due_date`
