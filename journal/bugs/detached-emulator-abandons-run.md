# The emulator of `resume --detach` abandons its run

**Found by:** a model that tested machine faults independently.

**Symptom:** If the workers died within 15 s of `resume --detach`, the emulator stopped and the run
stayed unfinished.

**Cause:** The emulator concluded from two watchdog checks without an Invoke request that all runs
had ended. But the watchdog leaves a new launch alone for 15 s.

**Fix:** The watchdog's response says whether a run is unfinished, and the emulator stops only if
none is, or after four failed checks in a row. Each check costs one more listing, and a few reads
for each active run.

A damaged run in the same store makes every check fail, so the failures must also last 30 s. A test
with a virtual clock shows the need for that. One real run with a damaged spec succeeded without it.

**Test:**
`tests/emulator/functions/test_scheduler.py::test_detached_run_survives_a_kill_just_after_its_resume`.
