# A late file that a filter postponed was never trained

**Found by:** a model that ran 1,000 seeds of `tests/nightly/test_rewritten_chains.py`, of which 12 failed.

**Symptom:** A late file arrived beside a rewrite, in a night whose new filter dropped its rows. No later night trained it.

**Cause:** The file had no selected row, so no count showed that it was new, and it kept the replaced file's filter.

**Fix:** Its rows count as untrained if the listed files have as many selected rows in that hour as the chain, or if `late_rows
= "train"` repeats the hour. If rows are missing, they may be this file's, so it stays trained.

**Cost:** After a change of the filter, the time column of unconfirmed rewritten files is read once more.

The first version also counted files that were known to be new, which hid such missing rows. A model found that.

**Test:** `test_file_that_a_filter_postpones_*` in `tests/nightly/test_late_rows.py`, and seed 355.
