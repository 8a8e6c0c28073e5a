# A very quiet interval of an hourly job is refused every day

**Status:** open. `registry promote` of that interval's run ends it.

**Found by:** a model that read the gate's baseline of hourly runs.

**Symptom:** A new six-hourly job with dated paths has a fifth of the rows from 00:00 to 06:00. `registry.min_row_ratio` refuses that
interval on its first day, and on every later one. A job with a range trains those rows in its next run, and is not affected afterwards.

**Cause:** Without an earlier day, the smallest of the last models is the baseline. A refused run gives its hour no baseline.

**Considered, not built:** On the first day, the run equals one that has lost four fifths of its rows, which must be refused. Yesterday's
refused run could be the baseline, but the verdict would depend on `keep_count`, and a fault at the same hour of two days would pass.

**Test:** `test_quiet_interval_of_dated_paths_passes_on_its_second_day` in `tests/nightly/test_input_shapes.py`.
Its case without a manual promotion is expected to fail.
