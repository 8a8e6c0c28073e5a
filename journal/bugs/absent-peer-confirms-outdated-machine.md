# A store machine serves an outdated directory if its peer missed the lost writes

**Found by:** a model that tested release 785eb06d.

**Symptom:** While machine B was down, A acknowledged a write, and was then restored from an earlier backup. B confirmed
A, which served its directory without that object.

**Cause:** A running machine acknowledges writes for any length of time without a witness of its revision.

**Fix:** After each write, the store adds a revision and posts it to one other store machine, and answers only once that
has stored it. Concurrent writes share a revision. A 412 waits too, because it confirms an earlier attempt. Without a witness the
answer is 503, and later writes are refused before they are applied. A witness overwrites its record in place, and a deletion
needs no revision on a full disk, so that `prune` can free either disk. Neither case of a full disk has a test.

A lease was rejected by reasoning: a backup can be taken just before any write within the lease. Accepting such writes and
detecting the restore later is impossible, because the restored pair of directories equals that after a power loss of both.

**Cost:** With two store machines, the outage of one stops the other's writes, including `cancel` and the record of a stall.
The median PUT took 48, 51 and 49 ms instead of 46, 47 and 47 ms, and with 10 clients 48, 52 and 53 ms instead of 47, 48 and 48 ms
(measured alternately on loopback, with the default latency). A large fleet was not measured.

**Test:** `test_write_while_the_peer_is_down_is_not_lost_silently` and
`test_each_acknowledged_write_has_a_witness_and_an_outage_only_delays_writes` in `tests/emulator/machines/test_revision_check.py`.
