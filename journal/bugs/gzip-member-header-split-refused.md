# A gzip header across two chunks was refused

**Found by:** a model that tested input formats independently.

**Symptom:** A valid file with a name and a comment in each member was reported as corrupt.

**Cause:** ISA-L fails if two calls each have a part of such a header.

**Fix:** The start of a member is held back until zlib can produce a byte from it. No offset of the content
changes.

**Test:** `test_gzip_header_may_cross_a_chunk` in `tests/data/formats/text/test_damaged_text.py`.
