# One inverted bit in a listing stops a run below its cost limit

**Found by:** a model that tested faults independently

**Symptom:** On a plain http:// store, an altered amount in one listing of `usage/` stalled the run.

**Cause:** The meter trusted a single listing.

**Fix:** `StoreClient.list_objects` confirms every listing of such a store.

**Test:** `tests/service/test_damaged_listings.py` covers the confirmation.
