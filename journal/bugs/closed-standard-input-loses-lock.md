# An emulator loses its lock if its client has no standard input

**Found by:** a model that tested machine faults independently.

**Symptom:** A command that started with standard input closed made a concurrent `status` fail.

**Cause:** The lock file got descriptor 0, which the daemon's own standard input replaced. A second
emulator then started on the same directory.

**Fix:** The daemon inherits duplicates with descriptors of at least 3.

**Test:**
`tests/emulator/test_host_conditions.py::test_emulator_holds_its_lock_if_the_client_has_no_standard_input`.
