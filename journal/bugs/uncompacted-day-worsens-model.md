# A day of JSON lines beside Parquet gives a much worse model

**Found by:** a model that tested large inputs.

**Symptom:** 13 days are Parquet, and the last one is JSON lines with 7% of the rows and 89% of the bytes. The holdout's
normalized entropy was 0.945, against 0.860 for the same rows in Parquet (measured).

**Cause:** Samples and rounds divided the input by stored bytes. Each Parquet day got about one draw, whose row group limited the
tuning sample to half its size, and one round had most rows.

**Fix:** `data/sampling/file_scales.py` groups the files by suffix, reads the layouts of up to four in each group, and joins the
groups of one format and compression. If the formats' bytes per row differ by a factor of 2, and a format's shares of the rows and
of the bytes by 1/32, `Dataset.file_scales` gives each file's positions per byte. Draws, rounds, periods and the alignment use them.
The field is empty for other inputs and in stored specs, which are divided as before.

One eighth of the positions still follows the bytes. Otherwise a task in a format with 100 times larger rows could download up to
100 times the mean. The limit is now 8 times, and the planner includes the actual ratio in the longest task.

| Normalized entropy (measured, one data set, one run each) | Before | After | All Parquet |
| --- | --- | --- | --- |
| Defaults | 0.945 | 0.860 | 0.860 |
| 8 shards | 0.944 | 0.855 | 0.854 |
| 13 days of gzip beside one of plain CSV | 0.860 | 0.860 | |

The gzip input had uneven rounds too, but no worse model.

**Cost:** New digests for such inputs. Inspection reads up to four more heads for each suffix, if there are several. Rounds in the
larger format take longer than the others, which the predicted wall time ignores.

**Still open:** Files of one format, or with one suffix, have one scale, so a day with a wide unused column still gets too many
rounds. A scale for each file needs a request for each file, and would change the bits of ordinary inputs, such as those with small
Parquet files, whose footers dominate. This was not tried. The next design to try groups the files by partition too, and scales only
a group whose bytes per row differ from the median by a factor of 4. The join's scan, `score` and the gate also divide by bytes.

**Tests:** `tests/data/sampling/test_file_scales.py`, in which `test_wider_rows_of_the_same_format_are_divided_by_rows` is expected
to fail, and `test_tasks_have_each_row_once_with_any_file_scales` in `tests/data/order/test_plan.py`.
The expected failure in `tests/data/test_mixed_formats.py` has two formats without suffixes.
