# `serve` refused every client that offers HTTP/2

**Found by:** a model that tested commit 785eb06d.

**Symptom:** Java's default client and `curl --http2` got "Input data was truncated".

**Cause:** httptools does not parse the body of a request with an `Upgrade` header.

**Fix:** uvicorn parses with h11, which it depends on anyway.

**Cost:** A JSON request of 50 rows and 15 columns takes the server 1.20, 1.31 and 1.22 ms of CPU time, against 0.58, 0.70 and
0.97 ms at 785eb06d (measured alternately on a loaded machine, 1,000 verified responses each). That includes the other new checks
of a request.

**Test:** `test_client_that_offers_http2_gets_its_predictions` in `tests/service/serving/test_server.py`.
