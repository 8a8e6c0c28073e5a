# The bill omitted a gate that was still running

**Found by:** a model that extended the fault sweep to the final version.

**Symptom:** In 3 of 8 gated jobs with a damaged candidate, the function's gate was still running when `train`
returned.

**Cause:** `train` waited for the invocations only before its own gate, which then followed a replay.

**Fix:** It waits again afterwards, during the export. On AWS, that takes 2 s.

**Test:** `python -m benchmarks.chaos_sweep seeds --shard-count 5`, seeds 11, 16 and 59. No quick test shows
it.
