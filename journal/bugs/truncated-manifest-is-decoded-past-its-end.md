# A truncated Iceberg manifest was decoded past its end

**Found by:** a model that ran the tests of tables.

**Symptom:** A test of truncated metadata failed now and then with a `SystemError`.

**Cause:** PyIceberg's compiled decoder does not check the bounds of a block.

**Fix:** An Avro file must end with the synchronization marker of its header before the library reads its
blocks.

**Test:** `test_truncated_metadata_is_an_input_error` in `tests/service/submission/test_tables.py`.
