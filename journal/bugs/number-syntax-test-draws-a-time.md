# A property test failed when it drew a time of day

**Found by:** the full test suite.

**Symptom:** `test_number_syntax_matches_python` failed once, on `00:00`.

**Cause:** The test expected "invalid number" for all text that Python rejects. A time of day in a column of plain
numbers is refused for its unit instead, as at 64e03f7. Hypothesis also draws constants from the loaded modules, so its
examples change with the source code and with the preceding tests, despite `derandomize=True`.

**Fix:** The test expects that message for times of day alone, and always tries them.

**Test:** `tests/data/formats/delimited/test_criteo.py`.
