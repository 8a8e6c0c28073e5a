# The job of `init` failed on versions in separate files

**Found by:** a model that trained the job of `init` on each format.

**Symptom:** An Iceberg table with the string `2.1` in one file and `2.10` in another was refused until `data.spellings` was set.

**Cause:** For training, that input is ambiguous, since two writers may format one price differently. `init` did not declare it.

**Fix:** `init` proposes `"distinct"` for a string column with the word `version` in its name, and the user reviews that like the
roles. Deciding in training was rejected, because a name would then silently choose a meaning. Under any other name, such values
still need the key, which the error names.

**Test:** `test_job_of_init_trains` in `tests/data/expressions/test_format_independence.py`.

**Cost:** None.
