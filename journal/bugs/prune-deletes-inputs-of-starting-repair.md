# `prune` deleted the uploads of a starting repair

**Found by:** a model that tested concurrent commands independently.

**Symptom:** `resume` failed with "the file was deleted during the run" if `prune` ran during its uploads.

**Cause:** The replay's control record, which protects the copies, follows the uploads. It cannot precede them,
because the watchdog would start workers during a long upload.

**Fix:** The copies for the repair of a run that has succeeded have the replay's generation in their keys. A sweep
deletes only the generations up to that of the control record that it has read, as for task outputs. It can thus delete
them only after it has seen the end of that replay, however late its request arrives. The markers of restored logs are
never deleted, and `prune --all` aborts the multipart upload of such a copy only after a day.

The costs are one listing per file and worker in a repair, and an upload even if the first copy still exists. If `resume`
dies before its record, the copies stay until the next repair ends or `prune --abandon` runs.

The first fix checked all copies again after the last upload, which only shortened the interval.

**Test:** `tests/service/maintenance/test_prune_before_repair.py` and `tests/service/maintenance/test_repair_inputs.py`. On the
emulator, six of six repairs from 151 local files reached the original digest during 170 calls of `prune --all`.
