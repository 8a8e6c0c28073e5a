# A read-only working directory prevents `export` from an external store

**Found by:** a model that tested the operator's tools independently.

**Symptom:** `status`, `verify` and `export` failed with a permission error for
`.scatterfit/functions`.

**Cause:** Every command started a function emulator, also one that only reads the store.

**Fix:** Such a command starts none and writes nothing in its working directory. It asks a running
emulator, or reads the ledger of a stopped one, if it can.

**Test:**
`tests/platforms/test_external_store.py::test_bill_in_another_directory_has_the_reported_function_time`,
which checks that the directory stays empty.
