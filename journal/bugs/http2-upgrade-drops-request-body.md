# `serve` refused every client that offers HTTP/2

**Found by:** a model that tested commit 785eb06d.

**Symptom:** Java's default client and `curl --http2` got "Input data was truncated".

**Cause:** httptools does not parse the body of a request with an `Upgrade` header.

**Fix:** uvicorn parses with h11, which it depends on anyway. COST_H11

**Test:** `test_client_that_offers_http2_gets_its_predictions` in `tests/service/serving/test_server.py`.
