# A trial said that it awaits promotion

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** `train --no-promote` printed the text of `registry.require_approval`.

**Cause:** A verdict did not record why a model that passed was not promoted.

**Fix:** It has the optional field `is_trial`. The verdicts of earlier releases keep their text.

**Test:** `test_trial_leaves_the_registry_and_its_date_unchanged` in `tests/service/scheduling/test_registry.py`.
