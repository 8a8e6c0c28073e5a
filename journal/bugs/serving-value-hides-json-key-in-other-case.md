# A serving value replaced a JSON key in another letter case

**Found by:** a model that tested the fixes after release 785eb06d.

**Symptom:** A model that had read `Page.Position` of Parquet as `page.position` gave every row of the same JSON lines the serving value.

**Cause:** JSON keys match exactly, and a serving value suppresses the refusal of an absent key.

**Fix:** A file is refused if its first records have the name only in another letter case, as it is without a serving value.

**Test:** `test_serving_value_does_not_replace_a_json_key_in_another_letter_case` in `tests/data/formats/test_ordinary_records.py`.

**Cost:** With serving values, the first 256 records of a file to score are parsed once more. Later records are not checked.
