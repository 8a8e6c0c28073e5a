# `logs` is out of order, or fails for a lost manifest

**Found by:** a model that tested the system independently.

**Symptom:** The events of a worker with a wrong clock were out of order. `logs` and `report` failed if both copies
of an old manifest were lost.

**Cause:** Entries had the time that their writer stated, and both commands required every manifest.

**Fix:** An entry gets the store's time if that differs by more than 2 s, unless the store's times are those of a
restore. A lost manifest is an entry of the log, and the report omits the two rounds that it dates.

**Test:** `tests/simulation/test_diagnostics.py` and `test_round_next_to_a_lost_manifest_has_no_duration`
