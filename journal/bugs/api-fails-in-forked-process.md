# A forked process reports a store outage

**Found by:** a model that recorded and checked clients' histories

**Symptom:** After one call of the API, each call in a forked process failed after 30 s with "the store did
not respond".

**Cause:** obstore has one asynchronous runtime for the process, and a fork lacks its threads. It cannot be
started again.

**Fix:** Such a process sends its requests with boto3, which already sends multipart uploads. That costs more CPU
time, and over plain HTTP a second read of each listing and input range. obstore's blocking functions are no way
out, since they use the same runtime. A store client that the parent has created, such as that of an open
iterator, raises an error that names the fork.

**Test:** `test_forked_process_trains_the_model_of_its_parent` in `tests/service/test_client_outcomes.py`, and
`tests/storage/test_conformance.py`. `tests/storage/test_boto_store.py` shows that a response with a bit error is
retried, which the first version missed.
