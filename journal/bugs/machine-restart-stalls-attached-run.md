# A clean restart of the function machine stalls an attached run

**Found by:** a model that tested the core under faults independently.

**Symptom:** The run stalled within seconds with "cannot invoke".

**Cause:** The client restarted the dead fleet at once, and treated the refused invocations like those of a submission.

**Fix:** A failed restart only stores its failure, and the watchdog repeats it.

**Test:** `test_attached_run_survives_a_restart_of_the_function_service` in `tests/simulation/test_persistent_faults.py`.
