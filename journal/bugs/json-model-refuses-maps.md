# A model of JSON objects refused maps

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** `attributes['source']` was refused on a Parquet map after training on JSON lines.

**Cause:** Only structs and JSON text were converted to a struct type, and only structs to JSON text.

**Fix:** Maps, lists of entries and nested lists of pairs are converted to both. Without a struct type to convert to,
and in Python lists, entries inside entries stay refused, because JSON may have had an array there.

**Test:** `test_model_of_json_objects_reads_maps` in `tests/data/expressions/test_format_independence.py`.

**Cost:** None measured.
