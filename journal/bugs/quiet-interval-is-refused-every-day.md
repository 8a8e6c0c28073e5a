# A very quiet interval of an hourly job is refused every day

**Status:** fixed for dated paths. Open for a job with `data.filter`, where `registry promote` of one run ends it.

**Found by:** a model that read the gate's baseline of hourly runs.

**Symptom:** A new six-hourly job with dated paths has a fifth of the rows from 00:00 to 06:00. `registry.min_row_ratio` refused that
interval on its first day, and on every later one. A job with a range trains those rows in its next run, and is not affected afterwards.

**Cause:** Without an earlier day, the smallest of the last models was the baseline. A refused run gives its hour no baseline.

**Fix:** While the lineage has no model of the run's hour, the submission lists that interval and those of the last 3 models on each of the
3 days before. The spec stores the median ratio of their bytes for each model. The baseline is the smallest product of a model's rows and its ratio.
It is at most the rows of the largest recent model, because a model that tested the fix found that a peak of the earlier days got a complete
interval of a weekend refused. Entries and logs decide, so retention changes nothing.

| Option | Result |
| --- | --- |
| Yesterday's refused run | The verdict would depend on `keep_count`, and the first day would be refused despite a long history of logs. Not built |
| Today's bytes over yesterday's | A conversion to Parquet would hide a loss, and so would a filter that drops most rows. Not built |
| The ratio only lowers the earlier baseline | The promoted quiet interval would be the smallest model, so a fifth of the next interval would pass. Not built |
| **Ratios within each earlier day, applied to the rows of a model that is under a day old** | A fifth of each interval is refused on the first day, and a lasting loss never becomes the baseline |

**Cost:** Such a submission reads the lineage's entries of up to 7 days, and makes up to 12 more listings until its hour has a model.
Without earlier logs, a quiet interval equals one that has lost four fifths of its rows, and is refused on its first day. A loss at one hour
on most of the listed days, with healthy intervals between, equals a quiet interval and passes. While only quiet intervals have models, a busy
interval that has lost rows down to their level equals one without its peak, and passes as in 785eb06d. A strict expected failure shows that.

**Still open:** A filter's dates select no files, so no listing shows the size of its interval. `data.train_range` avoids that. With any other filter,
the bytes include dropped rows: a model that tested the fix found that a daily crawler then got a complete interval refused, so such a job has no ratios.

**Test:** The tests of a quiet interval, of earlier logs and of a lasting loss in `tests/nightly/test_input_shapes.py`.
`test_quiet_interval_of_a_dated_filter_passes_on_its_second_day` is expected to fail.
