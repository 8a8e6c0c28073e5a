# A delayed PUT of a finished export replaced a newer export

**Found by:** a model that tested release 785eb06d.

**Symptom:** A proxy delivered the first attempt of export A after its repetition and after export B. The URL then had
A's model and B's `model.json`.

**Cause:** The tensor file was written with an unconditional PUT, which takes effect whenever it arrives.

**Fix:** It is always a multipart upload, which can be completed only once. That costs two more requests and the import
of boto3. `If-Match` was rejected, because not every store has it, and an ETag repeats with the same content.

**Test:** `test_late_request_of_an_export_does_not_replace_a_later_export` in
`tests/service/submission/test_uploads.py`.
