# An interrupted export left the old `model.json`

**Found by:** a model that tested the operator's tools independently.

**Symptom:** After SIGTERM, `model.json` described another model than `model.safetensors`.

**Cause:** The files are replaced one after the other.

**Fix:** Both files are written under temporary names first, so a full disk keeps the earlier export whole. The export
then deletes `model.json`, and renames both. SIGKILL can thus leave `model.json` absent, but never stale, and the main
thread defers SIGHUP, SIGINT and SIGTERM. The cost is that a concurrent reader can miss `model.json`. That took 52 ms
for a file of 200 MB (measured), nearly all to free the old file, so a descriptor keeps that until both are renamed.

Symbolic links through one directory link would switch both names at once. That was not built: a copy of
`model.safetensors` with `cp -a` would be a dangling link, and mounted buckets have no links.

**Test:** `tests/models/serving/test_export_integrity.py`.
