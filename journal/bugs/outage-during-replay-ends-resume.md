# A short outage ends a resume during a replay

**Found by:** a model that recorded and checked clients' histories

**Symptom:** A store outage of 40 s ended an attached `resume` with exit status 1 and no run id.

**Cause:** `follow_replay` kept the default retry timeout of 30 s, and handled no store error. The first read
of `follow_run` was outside its handler too, and an error of the gate or the export named no run.

**Fix:** Both retry for the stall timeout, and then report the run. An error of the gate or the export carries
a note with the run id, which the command prints.

**Test:** `tests/simulation/test_observers.py` and `tests/service/test_client_outcomes.py`.
