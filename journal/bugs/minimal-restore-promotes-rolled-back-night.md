# A partial restore served a rolled-back night again

**Found by:** a model that tested the fixes of the registry independently.

**Symptom:** After the four prefixes that the guide named were restored, the watchdog trained the due date again
and promoted it.

**Cause:** Only `submissions/` records that a date was submitted, and the guide omitted it.

**Fix:** The guide names that prefix, and says to restore `schedules/` last.

**Test:** none, since only the guide changed. The script that found it takes the prefixes from the guide, and passes.
