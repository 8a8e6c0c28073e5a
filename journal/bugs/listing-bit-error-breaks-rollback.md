# A bit error in a listing left a gap in the registry

**Found by:** a model that tested the core under faults independently.

**Symptom:** `registry rollback` wrote entry 7 after entry 2.

**Cause:** Over plain HTTP, only the listings of inputs were confirmed, and not those of records.

**Fix:** Every listing is confirmed: see `listing-bit-error-adds-missing-input.md`.

**Test:** `test_listing_is_confirmed_while_objects_change` in `tests/storage/test_integrity.py`.
