# `evaluate` refused events in another format

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Parquet events were refused if the job had declared `format = "jsonl"` for its own.

**Cause:** The events' table did not inherit `accepts_any_format`.

**Fix:** It does. A declared quoting applies to the declared delimiter, or to all text if the job implies none.

**Test:** `test_events_may_have_any_format` in `tests/service/serving/test_evaluation_input.py`.

**Cost:** None measured.
