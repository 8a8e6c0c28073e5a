# The first step of a large zstd window exceeded a small worker

**Found by:** a model that tested the memory checks of the readers.

**Symptom:** A worker of 384 MB was killed by the first 4 KiB of a frame with a large window, which expand to up to 128 MiB.

**Cause:** The check reserved memory for the largest earlier step, and the first step has none.

**Fix:** Until a large window is full, a step is decompressed in parts of 512 bytes, or at most 16 MiB of content, with a check
before each. The parts are joined, because the pieces' offsets decide which task reads a row.

**Cost:** Eight times as many calls of the decompressor while a window above 8 MiB fills.

**Test:** `test_first_step_of_a_large_window_is_checked` and `test_checks_within_a_step_change_no_piece` in
`tests/data/formats/test_memory_checks.py`.
