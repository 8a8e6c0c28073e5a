# A leading `~` created a directory of that name

**Found by:** a model that tested the Python API.

**Symptom:** `train(job, "~/model")` wrote to `./~/model`, and `load_model`, `predict`, the job file's own path and the platform file
did not find a file in the home directory. `data.train = "~name.csv"` raised `RuntimeError`.

**Cause:** Only the input paths of a job were expanded, with a function that raises for an unknown user.

**Fix:** `expand_local_path` expands each path where it enters from the user, also `model.import_directory` and an option such as
`--directory=~/store`, which a shell leaves alone. Stored specs have absolute paths, so they are unaffected.

**Test:** `tests/service/test_home_directory.py`.
