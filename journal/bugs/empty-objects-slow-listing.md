# Many empty objects made a listing slow

**Found by:** a model that reviewed the fixes to tables and expressions.

**Symptom:** With 1,500 empty objects and a simulated 20 ms for each HEAD, a listing took 8.0 to 8.1 s.

**Cause:** Each needs a request to tell it from a directory marker, and a URL had four at a time.

**Fix:** The empty objects of all URLs are checked together, 128 at a time. That takes 0.4 s, and the same number
of requests.

**Test:** `test_empty_objects_are_checked_concurrently` in `tests/service/submission/test_listing.py`.
