# One key with `//` blocked every listing of its prefix

**Found by:** a model that tested upgrades and restores independently.

**Symptom:** A job on `logs/*.csv` failed because of `logs/_temporary//marker`.

**Cause:** obstore fails a whole page for a key that its path type cannot represent.

**Fix:** That listing is repeated with boto3, which is slower and imported only then. Such a key is an error
only if the job selects and reads it. Continuing after the key with obstore would lose the start of its page.

**Test:** `tests/storage/test_directory_markers.py`.
