# `registry.keep_count` deletes the base of a slow submission

**Found by** a model, by reading. It was reproduced on the store in memory.

**Symptom.** If other runs were promoted while a submission uploaded its logs or was paused, its run started on a deleted base.

**Cause.** The deletion spared the bases of active runs, but a submission chooses its base before its run is active.

**Fix.** Before the upload, the submission writes a base pin and then lists the model's expiries. The deletion lists the pins after its
expiry. A pin ends once its run is promoted or no longer active, or after 24 hours if the run has not started. A submission whose base
expired before the pin, or was deleted after those 24 hours, is refused and stores no spec. A schedule then retries with the current base.

The pin of a rollback was not reused. It lasts for two entries, so it would end during a long pause, and would keep every ordinary
base longer than `keep_count = 1` promises.

**Test.** `tests/nightly/test_base_pins.py`.

**Cost.** A warm start opens its base twice more, and makes one PUT and one LIST. A killed submission
keeps its base until the first promotion after 24 hours.
