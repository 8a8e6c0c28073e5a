# The gate refused hourly paths from their first midnight on

**Found by:** a model that tested release 785eb06d.

**Symptom:** With `{date-1h:%Y/%m/%d/%H}` and no `data.time`, each hour was compared with a whole day.

**Cause:** Such a path gives its rows only a day, so the chain counted them all in hour 0.

**Fix:** A job without `train_range` is compared with the entries of the same hour on earlier days. Giving the rows an hour
was rejected, because a number after a date may be a shard's.

**Test:** `tests/nightly/test_input_shapes.py::test_only_complete_input_passes`
