# The same bit error in two reads of a log passes

**Found by:** a model that reviewed the code and the journal independently.

**Symptom:** Over plain HTTP, a range that is altered equally in two consecutive responses is accepted.

**Cause:** A range of a log has no checksum, so two equal reads are the only evidence.

**Status:** a documented limit. No fix was tried: any number of equally altered reads looks like another log. Use HTTPS.

**Test:** `tests/storage/test_client.py::test_range_with_the_same_altered_bit_in_two_reads_is_read_again`,
expected to fail.
