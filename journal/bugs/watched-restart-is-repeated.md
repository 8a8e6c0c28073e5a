# The watchdog repeated a restart that it was still watching

**Found by:** a model that tested the [longer watch for memory kills](../memory-growth.md#late-kills). Release 785eb06d did not have the bug.

**Symptom:** A detached fleet that froze again after its restart was restarted twice, and stalled after 194 s instead of 132 s.

**Cause:** The restart's marker followed the watch of up to 240 s, so the next check took the restart for an interrupted one.

**Fix:** The marker is written after at most the inactivity timeout, while the watch continues.

**Test:** `test_frozen_detached_fleet_is_restarted_once` in `tests/simulation/test_stall_records.py`.
