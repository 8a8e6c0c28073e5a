# The job of `init` was refused if only some files had a column

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** Training refused the files without a sparse JSON key or an added column.

**Cause:** `init` read only the largest file.

**Fix:** It also reads up to 16 evenly spaced files, including the first and the last, and lists the features that one
lacks in `data.optional_columns`. Reading every file was rejected, because logs may have 100,000. If only an unsampled
file lacks a column, training's error names that key.

**Test:** `test_column_that_a_file_lacks_is_optional` in `tests/service/test_init.py`.

**Cost:** `init` reads the start of up to 17 files instead of one.
