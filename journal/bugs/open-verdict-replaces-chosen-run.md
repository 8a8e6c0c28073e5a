# An open verdict replaced the run that was promoted by hand

**Found by:** a model that tested the fixes of the registry independently.

**Symptom:** Of two runs of one date with open verdicts, the operator promoted the older one, and the watchdog then
served the newer one.

**Cause:** `registry promote` runs the gate first. If that passes, the entry is not manual, and only a manual entry
closes the verdict of a newer run.

**Fix:** The command creates its marker before the gate, and a run with that marker counts as chosen.

**Test:** `tests/nightly/test_superseded_verdicts.py`
