# A store machine serves an empty or old directory

**Found by:** a model that tested machine faults independently.

**Symptom:** After a store machine returned with an empty or old directory, 3 of 4 runs succeeded
and were promoted with missing manifests or slices.

**Cause:** Nothing outside a directory recorded that it had ever held objects, so a machine could
not tell a loss from its first start.

**Fix:** Twice a second, a store machine adds a revision if its buckets have changed, and stores the
latest revision of every other store machine. Before it serves, and in each exchange, it exits if
another machine knows a revision that it lacks. A revision has a random id of the server's start,
because a plain counter of a restored copy could overtake the lost one. Waiting for all peers before
serving was rejected, since one dead machine would then keep every restarted one down. So a machine
whose peers are all down serves until the first returns. A single store machine, and a copy that
lacks only the last second of writes, cannot be checked.

**Test:** `tests/emulator/machines/test_revision_check.py`.

For the open case, `test_old_directory_is_not_served_while_the_peer_is_down` in
`tests/emulator/machines/test_revision_check.py` is expected to fail.
