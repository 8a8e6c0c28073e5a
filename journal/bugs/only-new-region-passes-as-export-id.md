# A second date with only a new region did not wait

**Found by:** a model that read the code, and then reproduced it.

**Symptom:** The first run had `region=eu` and `region=us`. The second date had only `region=unknown`, and was submitted.

**Cause:** On two dates, directories that share no date look like the ids of exports.

**Fix:** With one earlier run, the listings of the last 3 dates also show which directories persist. Logs of only two dates
remain ambiguous.

**Cost:** Up to 3 more listings of dated paths on a schedule's second date.

**Test:** `test_second_date_with_only_a_new_region_awaits_the_usual_ones` in `tests/service/scheduling/test_layouts.py`.
