# A bit error in a listing stalled a resumed run

**Found by:** a model that tested the core under faults independently.

**Symptom:** `resume` recorded a replay up to round 101 of a run with 6 rounds.

**Cause:** Over plain HTTP, only the listings of inputs were confirmed, and not those of records.

**Fix:** Every listing is confirmed: see `listing-bit-error-adds-missing-input.md`.

**Test:** `test_listing_is_confirmed_while_objects_change` in `tests/storage/test_integrity.py`.
