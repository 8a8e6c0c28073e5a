# `doctor` failed on a function that Lambda was reactivating

**Found by:** a model that tested release 785eb06d.

**Symptom:** While Lambda restored the image of an idle function, `train` waited and succeeded, but `doctor` exited with
1.

**Cause:** The synchronous call had its own request, without the retries of an event.

**Fix:** Both use `_invoke_when_active`, and the timeout of `doctor` includes those two minutes.

**Test:** `tests/platforms/aws/test_inactive_function.py`.
