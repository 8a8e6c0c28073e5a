# `status` compares the store's times with the client's clock

**Found by:** a model that recorded and checked clients' histories

**Symptom:** With the store's clock 3 minutes behind, `status` called a committing run stalled.

**Cause:** `read_status`, and the check of `resume` for a live fleet, used the client's time as the present.

**Fix:** Both measure the offset of the store's clock. That costs one PUT and one HEAD for each status of a
running run. If the write fails or takes 3 s, they use the client's clock.

**Test:** `test_status_derives_a_stall` in `tests/service/runs/test_lifecycle.py`.
