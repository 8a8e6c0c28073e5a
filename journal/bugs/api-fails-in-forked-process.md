# A forked process reports a store outage

**Found by:** a model that recorded and checked clients' histories

**Symptom:** After one call of the API, each call in a forked process failed after 30 s with "the store did
not respond".

**Cause:** obstore has one asynchronous runtime for the process, and a fork lacks its threads. It cannot be
started again.

**Fix:** The call fails at once, and names the fork and the start method `spawn`. Making it work would take a
second S3 client, so a fork remains unsupported.

**Test:** `test_call_in_a_forked_process_names_the_fork` in `tests/service/test_client_outcomes.py`.

For the open case, `test_forked_process_lists_the_runs` in `tests/service/test_client_outcomes.py` is expected
to fail.
