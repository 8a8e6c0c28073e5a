# A brief 404 refused a healthy night

**Found by:** a model that tested the nightly chain independently.

**Symptom:** After a 404 of one second, the final outcome was "the entry of model 1 is damaged".

**Cause:** `read_entry` took its first 404 for damage, and the gate stored damage as a write-once verdict.

**Fix:** Entries and the specs of their models are awaited for 4.5 s, like other objects, so a deleted entry
takes that long to read. Damage that lasts leaves the verdict open.

**Test:** `tests/nightly/test_transient_errors.py::test_gate_outlasts_a_brief_404_of_the_incumbent`
