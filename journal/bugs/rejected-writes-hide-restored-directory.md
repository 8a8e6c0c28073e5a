# Rejected writes hide that a directory was restored under its server

**Found by:** a model that tested the witnesses of store machines.

**Symptom:** One of two store machines was down, and the other's directory was restored from a backup while it ran. After 20 s of rejected PUTs, the
peer started and confirmed that directory, so `list` lacked a run that had succeeded.

**Cause:** A rejected PUT is still applied, and the periodic check counted it as a change. The restored count so overtook the one that the peer had seen.

**Fix:** The check remembers the highest count of its start, and stops the machine when the directory has a lower one. The script that
showed the bug then cannot send its PUTs. A copy that ignores their connection errors passes.

**Test:** `test_machine_stops_if_its_directory_is_restored_while_its_peer_is_down` in `tests/emulator/test_accepted_losses.py`
