# `schedules` ignored a rollback

**Found by:** a model that tested the nightly chain independently.

**Symptom:** An undone model's date stayed `promoted`, and its refused repetition was hidden.

**Cause:** Any run that had ever been promoted ranked first.

**Fix:** `promoted` needs a run in the served lineage. An undone one has the outcome `rolled_back`, which
needs attention.

**Test:** `tests/service/scheduling/test_outcomes.py::test_outcome_follows_the_served_lineage`
