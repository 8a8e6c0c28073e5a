# A duration feature had another hash in a CSV file of pandas

**Found by:** a model that tested serving independently.

**Symptom:** With a categorical `timedelta` column, every row had another prediction after `to_csv`. As a numeric column,
the file was refused.

**Cause:** A typed duration is hashed as its seconds, but `0 days 00:00:02` was ordinary text.

**Fix:** From feature version 4, pandas's text of a duration has the token of its seconds, and a numeric column accepts
it. Exports of earlier versions and their warm starts keep hashing it as text.

**Test:** `test_duration_has_one_prediction_in_a_frame_and_its_csv_file` in `tests/data/features/test_value_identity.py`.

For earlier versions, `test_version_3_has_one_hash_for_a_value_and_its_text` is expected to fail.
