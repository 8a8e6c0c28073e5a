# A local `iceberg://` table needed the emulator's directory

**Found by:** a model that tested release 785eb06d.

**Symptom:** `predict` and `evaluate` failed with ".scatterfit does not exist".

**Cause:** Every `iceberg://` name opened the platform before the catalog was asked.

**Fix:** The platform is opened only if the catalog names a location in a store. That costs a second request to the
catalog.

**Test:** `test_catalog_table_on_the_local_disk_needs_no_platform` in `tests/service/serving/test_evaluation_input.py`.
