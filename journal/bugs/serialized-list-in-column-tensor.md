# `serve` scored serialized lists in a tensor of the shape [rows, 1]

**Found by:** a model that tested commit 785eb06d.

**Symptom:** All 200 predictions of a request in MLServer's form were wrong, with status 200.

**Cause:** Each text became a list of one, and only single values were checked for serialized lists. A list that only a cross reads
was never checked, and the metadata described it as a scalar, because no field records its type.

**Fix:** Such text is refused in a list tensor of width 1, where it has two meanings. Training records which members of crosses are
lists, so the metadata and both checks cover them. Earlier exports lack that record.

**Test:** `test_request_without_a_known_meaning_is_refused` in `tests/service/serving/test_inference_protocol.py`,
and `test_list_that_only_a_cross_reads_is_described_as_a_list`.
