# A bit error in a listing added a file that does not exist

**Found by:** a model that tested the core under faults independently.

**Symptom:** Over plain HTTP, a job failed because an altered key matched its glob.

**Cause:** The confirmation of input listings accepted any superset of the previous listing.

**Fix:** `StoreClient.list_objects` confirms every listing, and the mechanism for inputs is deleted. If two
listings differ, a third decides for each key. Repeating until whole listings agree would never end for
heartbeats. Over plain HTTP, a listing costs two or three times the requests and the latency. For two errors, see
[the later fix](two-listing-errors-drop-log-file.md).

**Test:** `test_listing_is_confirmed_while_objects_change` in `tests/storage/test_integrity.py`.
