# A process kept using a module after an edit

**Found by:** a model that tested serving independently.

**Symptom:** In a script beside the job file, `train_reference` and `predict` used the module as it was before an edit.

**Cause:** Modules were unloaded only if their directory had not been on `sys.path`.

**Fix:** A builder's source files are imported again if they are in `model.import_directory` or have another digest than
before. Their cached bytecode is deleted first, because Python accepts it after an edit of equal size within one second.

**Test:** `tests/models/families/pytorch/test_pinned_code.py::test_edited_module_on_sys_path_is_imported_again`.
