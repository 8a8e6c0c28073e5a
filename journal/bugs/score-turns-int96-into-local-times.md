# `score` wrote a kept INT96 timestamp as a local time

**Found by:** a model that tested release 785eb06d.

**Symptom:** Spark read the column as `timestamp_ntz`, so outside UTC a join to the input found no row.

**Cause:** Arrow gives INT96 no time zone.

**Fix:** If a kept column has timestamps, the client reads the footers of the sampled files, and gives those of INT96
columns the zone UTC.

**Test:** `test_kept_int96_timestamps_stay_instants` in `tests/service/serving/test_kept_columns.py`.
