# A new region hid a missing one on a schedule's second date

**Found by:** a model that tested the fix for directories with an export's id.

**Symptom:** After one run with the regions asia, eu and us, a day with asia, eu and unknown was submitted without us.

**Cause:** Each name that lasted for one run counted as the id of a write as soon as one of them was new.

**Fix:** Beside a sibling of the same key that persists, such names count as ids only if three runs have them. A day
that has none of the earlier names still cannot be told from one with new ids.

**Test:** `tests/service/scheduling/test_layouts.py::test_new_sibling_does_not_replace_a_missing_one_on_the_second_date`
