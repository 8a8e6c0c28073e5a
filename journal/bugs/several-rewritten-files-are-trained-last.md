# Several rewritten files of a table were trained last

**Found by:** a model that tested the recent fixes independently.

**Symptom:** After a deletion from each of the first 4 of 10 files of an unpartitioned table, these were trained last.

**Cause:** Column statistics could move at most a third of the files, because a
[random identifier](random-batch-id-reorders-table.md) looks alike.

**Earlier fix:** The log is replayed, and a copy inherits the position of the removed file with which it shares the most
distinctive column bounds. The AUC is 0.801 before and after the deletions (measured). Inheriting in every commit
that both adds and removes files is wrong, so there are these exceptions:

| Commit | Rule |
| --- | --- |
| An upsert | Only as many rows inherit as were removed |
| It drops the oldest day and inserts the newest, which the first version of this fix trained first | A file that lies above all removed ones in any column is new |
| An unconditional overwrite in Delta Lake | All files are new |
| It has expired | The statistics of a time column move its files if they then leave no gap |

42 tables of ten daily appends got a deletion, an update, an upsert, a compaction or an overwrite. The correlation of
a row's day with its position (measured) was never lower than with either earlier order. Without a time column:

| Change | By time of writing, or by statistics | By the log |
| --- | --- | --- |
| Iceberg, a deletion from all files | -0.99 | 0.99 |
| Delta Lake, an update of one old row | 0.66 | 0.99 |
| Delta Lake, a compaction into five files | -0.79 | 0.95 |
| Delta Lake, a compaction into one file, whose rows the writer has reordered | -0.58 | -0.58 |

A Delta Lake table without a date partition costs one GET for each of its last 10,000 commits. Listing 10,000 local
commits of 30 columns took 4.9 to 5.1 s, against 2.6 to 2.9 s with statistics alone and 0.8 to 1.5 s with neither
(measured on 3 loaded cores). Iceberg costs two manifest lists and the changed manifests for each rewrite.

The 60 Delta Lake tables in the test data of delta-rs were listed before and after the change. 40 have the same files
in the same order, and the row count of that library; the logs of 15 of them name Spark. The other 20 are refused
both times, for deletion vectors, unsupported or invalid protocols, or a lack of data files. No Iceberg table from
Spark was checked.

**Status:** fixed by [`data.time`](../declared-time.md). Input whose paths or commits allow two orders is refused without that key.

**Until then,** it was open if the rewrite has expired and no time column has statistics. Nothing then tells the copy from an
append. A file into which a writer has merged several files has only one position. Besides a compaction, delta-rs
writes such a file for a `DELETE`, `UPDATE` or `MERGE` that affects several files. No order of whole files is then right.
Sorting a file's rows by a time column was not tried.

**Test:** `tests/service/submission/test_table_order.py`.
