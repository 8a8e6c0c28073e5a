# Concurrent loads could import each other's builder

**Found by:** a model that read the code.

**Symptom:** Threads that imported equally named modules from different directories got the wrong module or an error.

**Cause:** `import_builder` changed `sys.path` and `sys.modules` without a lock.

**Fix:** It holds a lock.

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_concurrent_imports_get_the_module_of_their_own_directory`.
