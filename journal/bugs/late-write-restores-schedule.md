# A late write restored a removed or edited schedule

**Found by:** a model that delayed single requests with a proxy.

**Symptom:** The first attempt of the PUT of `schedule` arrived after a later `unschedule` or edit had been confirmed, and the old
schedule was back for good. With several buckets, the mirror's PUT had to be late too.

**Cause:** Every copy of a schedule was an overwritten key.

**Fix:** Each change also creates a write-once receipt with the whole record, whose key has its revision. Readers take the highest
revision, and the watchdog repairs the record from it. The record stays, because the clients of earlier releases use it.

**Cost:** One object for each change, which is never deleted. One LIST and one GET for each name and check of the watchdog, which is
$0.008 a day (computed at list prices).

**Test:** `test_late_writes_do_not_undo_a_later_change` in `tests/nightly/test_schedule_mirror.py`.
