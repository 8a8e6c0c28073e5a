# The image test fails on interleaved log lines

**Found by:** a model that ran the test suite under load.

**Symptom:** `test_read_only_image_trains_without_compiling_or_leaking_credentials` failed once.

**Cause:** Two importing threads wrote their verbose messages to one line. The test's pattern joined the
start of one to the end of the other, and took that for a compiled source file.

**Fix:** The pattern matches one unquoted path, wherever the line ends.

**Test:** `tests/platforms/aws/test_image.py`
