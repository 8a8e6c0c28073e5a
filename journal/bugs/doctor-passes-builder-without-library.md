# `doctor` passed a builder whose library the function lacks

**Found by:** a model that tested release 785eb06d.

**Symptom:** `doctor` exited with 0, and the scheduled job then failed every night on an `ImportError`.

**Cause:** The function only looked for the module's source file.

**Fix:** It imports the builder, as a worker does. The handler restarts its interpreter before the next event.

**Test:** `test_function_imports_the_builder` in `tests/service/test_doctor.py`.
