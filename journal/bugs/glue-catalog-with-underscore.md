# Functions could not open a Glue catalog with an underscore in its name

**Found by:** a model that tested release 785eb06d.

**Symptom:** Every scheduled submission on `iceberg://glue_catalog/...` failed with "URI missing".

**Cause:** The stack defines the catalog by an environment variable, in whose name PyIceberg replaces each underscore by
a hyphen.

**Fix:** If PyIceberg knows only the hyphenated name, that one is loaded. `deploy` refuses a name that no variable can
express, such as one with two consecutive underscores.

**Test:** `tests/platforms/aws/test_operations.py`.
