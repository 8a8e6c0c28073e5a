# A compaction after a narrower filter was refused

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** After `data.filter` had become narrower, every compaction of an earlier day was refused with "the rows differ".

**Cause:** The rewritten file was counted with the job's filter, and the record with the earlier one.

**Fix:** An hour that differs is counted again with each filter that has selected its trained rows. It is unchanged if that
count equals the record and the job's filter adds no row. An hour whose files were trained with different filters still needs
`registry.late_rows` after they are merged.

**Cost:** One more read of those hours for each earlier filter, in a night that was refused before.

**Still open:** That last case. The merged file does not show which rows the late one had, so no recount gives the record's sum.
It would need a second count of each hour, under the new filter, from a read of all trained files in the night of the change.
That was not built, and `test_compaction_of_files_that_were_trained_with_two_filters_needs_no_key` is expected to fail.

**Test:** `test_compaction_after_a_narrower_filter_needs_no_key` in `tests/nightly/test_late_rows.py`. Seed 887 of
`test_rewritten_chains.py` showed that the first version lost a late file of which only the job's filter kept rows.
