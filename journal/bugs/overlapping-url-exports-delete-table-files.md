# Two overlapping exports to a URL left a model without a table file

**Found by:** a model that tested release 785eb06d.

**Symptom:** An export of the model that the URL already had was paused after its first table file, and another model
was exported meanwhile. Both exited with 0, and no model could be loaded.

**Cause:** An export deleted the table files of the model that it had replaced, although another export had just
uploaded files with those names.

**Fix:** Uploads and deletions announce their files with markers: see [the design](../export-markers.md).

**Test:** `tests/service/test_overlapping_exports.py`, which alternates and kills two exports at every request.
