# An open verdict replaced a chosen run that was deleted

**Found by:** a model that tested the fixes of the registry independently.

**Symptom:** The operator promoted the older of two runs of one date, and deleted its directory. The gate of the newer
run then replaced that model.

**Cause:** The [marker of the choice](open-verdict-replaces-chosen-run.md) was in the run's directory.

**Fix:** The marker is with the registry's other markers under `backups/`, which a backup for serving includes.

**Test:** `tests/nightly/test_superseded_verdicts.py::test_run_that_is_promoted_by_hand_stays_served`
