# `doctor` passed on logs that the function cannot read

**Found by:** a model, in a test that failed once at a load of five processes per core.

**Symptom:** `doctor` did not exit with 1 although the function's role lacked access to the job's path.

**Cause:** Inferred from the code, since the test kept no output. The client abandoned its listing after the function's 6 s, with a warning. It then had no file for
the function to read.

**Fix:** The client waits 60 s.

**Cost:** `doctor` takes up to that long on a very large directory.

**Test:** `tests/service/test_doctor_listing.py`
