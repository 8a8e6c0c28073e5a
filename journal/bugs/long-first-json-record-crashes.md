# A first JSON record of over 1 MiB crashed the readers

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** Workers and `predict` ended with a `KeyError`, and the run stalled, although a record may have 16 MiB.

**Cause:** The first MiB had no whole record, so every column counted as absent, also those that the decoder does not return.

**Fix:** The head is extended until it has the first line, so the checks of keys apply to such a file too. A head without any key
declares none absent.

**Test:** `test_long_first_record_is_read_and_checked` in `tests/data/formats/jsonl/test_json_lines.py`.

**Cost:** Each task reads up to 17 MiB more of a file whose first line exceeds 1 MiB.
