# An attached client turned a cancelled run into a stalled one

**Found by:** a model that tested commit 785eb06d.

**Symptom:** A `cancel` arrived as the attached `train` recorded a stall. The control log read `cancelled`, `stalled` and,
after a late write of the result, `succeeded`. The model was promoted without `resume`.

**Cause:** After losing its epoch, the client appended the stall to the newest record, whatever its state.

**Fix:** It appends a stall only to a record that says `running`. The other writers of stalls already did.

**Test:** `test_client_that_loses_the_epoch_of_its_stall_appends_nothing` in `tests/simulation/test_stall_records.py`.
