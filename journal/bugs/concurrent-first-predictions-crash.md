# Concurrent first predictions crash

**Found by:** a model that tested the clients independently.

**Symptom:** The first calls of a threaded server raised `AttributeError`.

**Cause:** Arrow imported pandas in one thread, and the others took the half-imported module from
`sys.modules`.

**Fix:** A module that has no `DataFrame` yet cannot have made the frame, and counts as absent.

**Test:** `tests/data/formats/frames/test_frame_libraries.py`
