# An unwritable standard error ended `train` without an export

**Found by:** a model that tested the commands independently.

**Symptom:** With standard error on a full disk or a closed pipe, `train` failed, and an invalid job exited
with 1 instead of 2.

**Cause:** The error of a progress line ended the command.

**Fix:** The command's standard error drops what cannot be written. A failure of standard output still is an
error.

**Test:** `tests/cli/test_standard_error.py`.
