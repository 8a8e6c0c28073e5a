# A second head silently lacked the rows of a wider filter

**Found by:** a model that ran 1,000 seeds of `tests/nightly/test_rewritten_chains.py`, of which 12 failed.

**Symptom:** One head had trained a day without a filter, and the other one later with a filter. After the filter was removed,
the second head never got the dropped rows, and nothing was refused.

**Cause:** The counts describe only the head with the shortest window. They were equal, and overruled the comparison of the
filters.

**Fix:** An hour in which the filter adds rows only for another head needs `registry.late_rows`, whatever its counts.

**Cost:** With `"skip"`, the key must stay set until those hours have left the range, because no count records that decision.

**Test:** Seed 506 of `tests/nightly/test_rewritten_chains.py`.
