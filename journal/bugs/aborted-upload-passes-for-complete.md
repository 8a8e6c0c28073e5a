# An export whose multipart upload was aborted exited with 0

**Found by:** a model that tested release 785eb06d.

**Symptom:** The URL kept the old `model.safetensors`, beside the new `model.json`.

**Cause:** After `NoSuchUpload`, any object under the key counted as proof that an earlier attempt had completed the
upload.

**Fix:** The uploader compares the stored bytes with its own. An ETag would be cheaper, but is opaque with SSE-KMS, and
this path is rare.

**Test:** `test_aborted_upload_is_an_error_although_the_key_has_an_older_object` in
`tests/service/submission/test_uploads.py`.

**Later:** An overlapping export that replaced the file after a lost response looked like an abort, and failed a healthy
export. `replace_object` now uploads once more. The test is `test_replacement_survives_a_lost_response_and_another_writer`.
