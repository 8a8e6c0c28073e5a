# `deploy --print-template` ignored `--job`

**Found by:** a model that tested the operator's tools independently.

**Symptom:** The command printed a template and exited with 0 for a job whose logs that stack could not read.

**Cause:** Only the branch that calls AWS loaded the jobs.

**Fix:** Both branches check the jobs. A schedule is an object in the store and no part of a template, so a note
names `scatterfit schedule`.

**Test:** `tests/cli/test_printed_template.py`
