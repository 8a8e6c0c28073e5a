# `resume` cannot repair a pruned run whose base has expired

**Found by:** a model that tested the registry

**Symptom:** After `keep_count` has deleted a run's base and `prune` its earlier versions, a damaged slice of the final version makes `resume` fail with "cannot repair run ...: bucket
... has no run". `export RUN` fails too. The model is not lost, since `registry export` reads the registry's copy. With an intact earlier checkpoint, the repair succeeds.

**Cause:** A repair only computes versions again, which then needs the base. It never copies slices from the registry to the run.

**Fix:** None, and none was tried. `prepare_repair` could copy the final slices back. The client would then write a run's versions, which only workers do now, so that needs
fault tests with concurrent replays and deletions.

**Test:** `test_resume_restores_a_pruned_run_whose_base_has_expired` in `tests/service/test_outputs.py` is expected to fail.
