# A full disk prevents `export` and `prune`

**Found by:** a model that tested machine faults independently.

**Symptom:** On a full disk, the first read killed the store, so no command could free space.

**Cause:** The counters of the bill and the rate limits were sparse mapped files, whose first write
caused SIGBUS. A new emulator also had to write its platform file and recreate three directories.

**Fix:** The files are allocated before they are mapped. If that fails, the bill stays in memory
until the run's next request finds space, and the bucket has no rate limit. An automatic emulator
starts without its platform file, and the store keeps its directories. If the emulator stops first,
the requests in memory are missing from the bill.

**Test:** `tests/emulator/test_host_conditions.py::test_export_and_prune_work_on_a_full_disk` and
`test_requests_during_a_full_disk_are_billed_afterwards`.
