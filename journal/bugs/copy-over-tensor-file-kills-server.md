# `serve` died of SIGBUS if `cp` overwrote the file that it was loading

**Found by:** a model that tested release 785eb06d.

**Symptom:** A second `cp` into the served directory truncated `model.safetensors` during a load.

**Cause:** safetensors reads through a memory map.

**Fix:** A local file is read with `pread` by the code that already read URLs, so a truncation is an error. The `pread`
backend of safetensors 0.8 was rejected: 20 slices of a tensor of 144 MB took 6.2 s instead of 0.05 s (measured once, on
a loaded machine).

**Test:** `test_truncation_of_a_local_file_during_its_load_is_an_error` in
`tests/service/serving/test_model_sources.py`.
