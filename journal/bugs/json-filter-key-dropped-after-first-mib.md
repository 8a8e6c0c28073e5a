# A filter dropped all JSON records after its key had disappeared

**Found by:** a model that tested the known limits independently.

**Symptom:** `NOT is_bot` kept 20,000 of 100,000 records, without a note.

**Cause:** Only a file's first MiB was checked for the job's keys.

**Fix:** That of [the renamed weight](json-key-renamed-after-first-mib.md).

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
