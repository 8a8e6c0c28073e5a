# A killed submission left no reason, and was repeated while it ran

**Found by:** a model that scheduled a job on [43,000 small files](many-small-files-delay-submission.md).

**Symptom:** The submission was killed at its lifetime of 900 s. The date stayed `pending` without a reason, and the watchdog had started
further submissions after 2, 6 and 14 minutes.

**Cause:** Only the submission stored its error, and only a `ScatterfitError`. The watchdog knew only when each attempt had begun.

**Fix:** A submission overwrites a heartbeat every 10 s from its own thread, and stores any exception. The watchdog starts no attempt while
that heartbeat is under 60 s old. After that it stores an error, whose cause follows from the duration: the lifetime, or else perhaps the memory.
Waiting a whole lifetime for each attempt needs no heartbeat, but would delay the retry after any kill from 2 to 15 minutes.

**Cost:** Two PUTs for each attempt and one more every 10 s, and one GET for each check of a date without a run. A function that is killed
before its first heartbeat still leaves no reason.

**Test:** `tests/service/scheduling/test_heartbeats.py`.
