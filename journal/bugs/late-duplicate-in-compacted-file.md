# A late duplicate in a compacted file is trained again

**Found by:** a model that tested release 785eb06d

**Symptom:** 2,470 replayed rows were trained twice, after a compaction had put them into a file with one trained row.

**Cause:** The join preferred the records of whole trained files. Between two such files, the listing or the lower time won.

**Fix:** The spec of the join has the times at which a trained file's records are new, and the sources flag those
records. A trained record supersedes them in either order. Without such times, the exchange has the same bytes as before.

**Test:** `test_late_duplicates_in_a_compacted_file_with_a_trained_row_are_dropped` in
`tests/nightly/test_stream_chains.py`.
