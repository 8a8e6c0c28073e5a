# A key of a list of entries was refused in JSON lines

**Found by:** a model that tested the clients after release 785eb06d.

**Symptom:** A model of Parquet with `event_params.ad.int_value` scored dicts with `[{"key": "ad", "value": {"int_value": 7}}]`, but refused the same JSON lines.

**Cause:** Only the readers of Arrow and of Python objects took such a list for a map.

**Fix:** Where training had a map, the decoder looks a key up in an array of entries, and the first records need not have that key.

**Test:** `test_list_of_entries_is_a_map_in_json_lines_too` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** None for other input. Training on JSON lines has no maps, so it still needs `list_filter` for such a list.
