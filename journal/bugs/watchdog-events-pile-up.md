# Watchdog events queue while no worker machine is alive

**Found by:** a model that tested the system independently.

**Symptom:** All of them started together when a machine returned.

**Cause:** The emulator queued one event per period.

**Fix:** It drops a scheduled event while an equal one is queued.

**Test:** `test_only_one_watchdog_event_is_queued`
