# A worker machine with a full disk repeats invocations

**Found by:** a model that tested the emulator and its machines independently.

**Symptom:** A run got four invocations per second, also after it had succeeded, and passed twice its
cost limit.

**Cause:** The ledger raised ENOSPC after the process had started. The host took that for a broken
connection, and the dispatcher queued the invocation again.

**Fix:** The ledger keeps what it cannot write in memory and raises nothing. Such records are missing
from the bill if the emulator stops while the disk is still full.

**Test:** `test_records_of_a_full_disk_are_written_once_it_has_space` in
`tests/emulator/functions/test_ledger.py`
