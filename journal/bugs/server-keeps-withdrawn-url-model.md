# `serve` kept a withdrawn model after the URL had returned to an earlier one

**Found by:** a model that tested release 785eb06d.

**Symptom:** Model B replaced A during the server's download, and A was exported again before the next poll. The server
kept B for good.

**Cause:** It recorded the revision that it had read before the load, but the load had started again with B.

**Fix:** A source returns the revision of the model that it has loaded.

**Test:** `test_server_returns_to_a_model_that_was_replaced_at_any_request_of_its_load` in
`tests/service/serving/test_model_sources.py`.
