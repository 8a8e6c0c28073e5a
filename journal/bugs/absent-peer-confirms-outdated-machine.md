# A store machine serves an outdated directory if its peer missed the lost writes

**Found by:** a model that tested release 785eb06d.

**Symptom:** While machine B was down, A acknowledged a write, and was then restored from an earlier backup. B confirmed
A, which served its directory without that object.

**Cause:** A running machine acknowledges writes for any length of time without a witness of its revision.

**Status:** open, and no fix was tried. Refusing writes without a witness would close it, but with two machines the outage
of one would then stop the other's bucket too, including the record of that stall.

**Test:** `test_write_while_the_peer_is_down_is_not_lost_silently` in `tests/emulator/machines/test_revision_check.py`,
which is expected to fail.
