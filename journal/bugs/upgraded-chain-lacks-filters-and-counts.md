# An upgraded chain lacks the filters and counts of its earlier nights

**Found by:** a model that ran the first nights of `tests/nightly/test_rewritten_chains.py` with release 785eb06d, and the
later ones with new code.

**Symptom:** Of 13 histories, one lost the rows that `data.filter` had dropped before the upgrade and selected after it.
Another was refused for a plain compaction, "because the chain has no row counts of that time".

**Cause:** 785eb06d recorded no filter for a job with `data.train_range`, so all rows of its times counted as trained. It also
discarded all counts whenever the filter changed, which is every night if it has `{date}`. Besides, a rewritten text file
without time bounds needed the counts of all trained times, also of those at which it has no row.

**Fix:** If a job with a range has a record without `time_digest`, `read_chain` derives a second record from the specs and
results of the remaining ancestors, and copies its filters and missing counts. A file that a run has read gets that run's
filter. A rewritten file gets the filters of all runs that have read its times. Using only the derived record was rejected,
because no spec has the rewrites or the effect of `registry.late_rows`. A file without counts is now read before it is refused.

The cost is reading each ancestor's spec, and with a filter its result, until the next warm start stores the record (not measured).

**Still open:** The filter of a run that `registry.keep_count` or `delete` has removed is stored nowhere, so the rows that it
dropped still count as trained. Refusing every filter change of such a chain would also refuse each night of a filter with
`{date}`. Without a registry, 785eb06d counted no rows, so a rewrite of the times that it trained on is refused.

No fix exists for the deleted run. Its record is the same whether its filter dropped a file or kept it, apart from the row
counts, and 785eb06d discarded those at each change of the filter. Counts could remain only under a fixed filter. Comparing them
would mean a recount of the whole range in the first night of every upgraded chain with `keep_count`, since nothing shows that
it ever had a filter, and would help only if the filter changes in that same night. That was not built.

**Test:** `tests/nightly/test_chain_upgrade.py`. Its strict expected failure shows the deleted run.
