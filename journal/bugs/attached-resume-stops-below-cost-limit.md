# The bill omits an attached `resume`

**Found by:** a model that recorded and checked clients' histories

**Symptom:** The limit stopped a run whose bill showed 0.71 to 0.76 times it.

**Cause:** `resume` polled with a client that is billed to no run, and metered those requests.

**Fix:** It follows the run with a billed client, like `train`. Measured: 1.01.

**Test:** `test_the_bill_has_the_requests_of_an_attached_resume` in `tests/service/test_metering.py`.
