# The emulator of `resume --detach` abandons its run

**Found by:** a model that tested machine faults independently.

**Symptom:** If the workers died within 15 s of `resume --detach`, the emulator stopped and the run
stayed unfinished.

**Cause:** The emulator concluded from two watchdog checks without an Invoke request that all runs
had ended. But the watchdog leaves a new launch alone for 15 s.

**Fix:** The watchdog's response says whether a run is unfinished, and the emulator stops only if
none is, or after four failed checks in a row. Each check costs one more listing, and a few reads
for each active run.

**Test:**
`tests/emulator/functions/test_scheduler.py::test_detached_run_survives_a_kill_just_after_its_resume`.
