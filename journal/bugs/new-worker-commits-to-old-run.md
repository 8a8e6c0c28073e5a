# A worker committed version 0 of another release's run

**Found by:** a model that tested upgrades, backups and restores independently.

**Symptom:** After the right image was restored, the run stalled with "the staging descriptions do not cover
each shard exactly once".

**Cause:** The worker checked the kernel version while it loaded the model, concurrently with its commit of
version 0.

**Fix:** The check follows the read of the spec. The worker then only records the stall and its usage.

**Test:** `tests/service/maintenance/test_repair.py::test_workers_with_another_kernel_version_stall_the_run`
