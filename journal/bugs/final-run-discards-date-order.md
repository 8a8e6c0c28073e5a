# A final run of clicks discarded the order of the dates

**Found by:** a model that tested the recent fixes independently.

**Symptom:** On 12 days of `date=D/batch=N` with a drifting signal, 4,000 final rows with a high click rate lost 21% of
the gain.

**Cause:** To [spread that run](dated-paths-keep-late-clicks-last.md), all dates became one period, whose short-lived
partitions were then read side by side.

**Fix:** The dates are merged only if no partitions are read side by side.

**Test:** `tests/data/order/test_runs.py::test_final_run_keeps_the_dates_of_short_lived_partitions`.
