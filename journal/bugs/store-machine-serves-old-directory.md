# A store machine serves an empty or old directory

**Found by:** a model that tested machine faults independently.

**Symptom:** After a store machine returned with an empty or old directory, 3 of 4 runs succeeded
and were promoted with missing manifests or slices.

**Cause:** Nothing outside a directory recorded that it had ever held objects, so a machine could
not tell a loss from its first start.

**Fix:** Twice a second, a store machine adds a revision if its buckets have changed, and stores the
latest revision of every other store machine. Before it serves, and in each exchange, it exits if
another machine knows a revision that it lacks. A revision has a random id of the server's start,
because a plain counter of a restored copy could overtake the lost one. A machine answers S3 requests
with 503 until every peer has answered once, since any of them may be the only witness of a write. It
serves its revisions meanwhile, so the machines start in any order. The cost is that a dead store
machine keeps every restarted one unavailable. A single store machine, and a copy that lacks only the
last second of writes, have no witness: they look exactly like a current directory.

**Test:** `tests/emulator/machines/test_revision_check.py`.

For a single store machine, `test_only_store_machine_does_not_serve_an_old_directory` in
`tests/service/test_copied_store.py` is expected to fail.
