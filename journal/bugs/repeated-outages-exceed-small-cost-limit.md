# Six outages exceed a small cost limit

**Found by:** a model that simulated more seeds of `benchmarks/simulate_limits.py`

**Symptom:** With a limit that pays for 30 to 55 s of the fleet, 5 of 96 simulated runs with six outages ended
at up to 1.25 times it.

**Cause:** A worker spends some seconds before it notices an outage, and cannot record them.

**Status:** open. The store holds the same entries as after a kill, so a larger margin stops killed runs below
0.8: they already reach 0.82.

**Test:** An expected failure in `tests/simulation/test_metering.py`.
