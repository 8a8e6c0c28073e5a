# `serve` and `score` refused an export directory whose name ends in `.safetensors`

**Found by:** a model that tested release 785eb06d.

**Symptom:** They reported the directory as missing, although `predict` accepted it.

**Cause:** Every name with that suffix was taken for the tensor file.

**Fix:** It is the tensor file only if such a file exists.

**Test:** `test_name_with_the_tensor_suffix_is_a_directory_or_a_file` in `tests/service/serving/test_model_sources.py`.
