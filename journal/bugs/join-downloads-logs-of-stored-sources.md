# Workers of the join downloaded the logs of stored sources

**Found by:** the reports of two full-size runs, whose phases after the first had downloaded 16 and 19 GB more than the sources had stored.

**Symptom:** The owners' peaks ranged from 761 to 973 of 1,024 MB for equal tasks. In an earlier run without phases, a worker ran out of
memory after takeovers.

**Cause:** A worker began to prefetch the logs of every shard that it served, before it knew whether the source was stored and
without the admission of `LargeTasks`. The downloads that had started were completed and parsed. After a takeover, they could lie
beside the records and the tables of an owner.

**Fix:** A keyed exchange prefetches nothing. A source opens its files once it is admitted.

Measured on two real workers with owners of 200 MB, one run each: the peaks were 626 and 641 MB with the prefetch, and 495 and 574 MB
without. The kill itself was not reproduced, because that takes more input than the machine had room for. So this is its probable cause.
Another suspect was cleared: a cancelled source frees its records as soon as its thread ends, without a garbage collection.

**Test:** `test_no_worker_downloads_the_logs_of_a_stored_source` in `tests/simulation/test_phases.py`.
