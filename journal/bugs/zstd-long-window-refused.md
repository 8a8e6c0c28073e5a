# A zstd file with a window above 128 MiB was refused

**Found by:** a model that tested input formats independently.

**Symptom:** `zstd --long=31` gave the error "corrupt zstd data".

**Cause:** The library limits the window, as the `zstd` command does by default.

**Fix:** The limit is the library's maximum of 2 GiB. A window takes memory only as far as the content fills it, and
[the plan counts it](zstd-windows-are-not-planned.md).

**Test:** `test_zstd_window_of_2_gib_is_read` in `tests/data/formats/text/test_damaged_text.py`.
