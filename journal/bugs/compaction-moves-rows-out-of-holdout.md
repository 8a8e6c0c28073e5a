# A compaction moves rows across `holdout_fraction`

**Found by:** a model that tested release 785eb06d.

**Symptom:** After 12 CSV files above 64 MiB were concatenated, the same job trained on about 90% of the rows that it
had held out.

**Cause:** The split hashes the bin of each numeric feature, and the bins come from a sample that depends on the
division into files.

**Fix:** A new `HoldoutKey` lists the numeric fields in `value_keys`, and their float32 values are hashed. The cursor decodes
those values, and keeps only their hash, so that a resident input needs 8 more bytes per row instead of twice its numeric columns.
Crosses of numeric fields are left out of the key, since they hash bins too. A
chain keeps its stored key, whose encoding is unchanged. With a new key, new bins no longer change the split digest.

**Rejected, by reading:** Leaving numeric fields out makes different rows look like copies, and so do the fixed logarithmic
bins for a narrow range such as a latitude. Hashing values only for sampled inputs would move rows when a compaction crosses
64 MiB. Choosing by whether the categories identify the rows would again depend on the sample.

**Cost:** Each new job with a numeric feature and without `data.row_id` holds out other rows than before. Its numeric columns
of Parquet and JSON are decoded through Arrow. Two copies of a row whose numeric values differ slightly are now two rows for the
split, whereas they often shared a bin. Reading a row of 13 numeric and 26 categorical fields took 433 to 497 ns of CPU time
instead of 252 to 333 from CSV, and 820 to 1,048 instead of 545 to 664 from Parquet (measured on 1.5M rows, four alternating runs,
on a loaded machine).

**Test:** `tests/data/holdout/test_compacted_split.py`
