# Six outages exceed a small cost limit

**Found by:** a model that simulated more seeds of `benchmarks/simulate_limits.py`

**Symptom:** With a limit that pays for 30 to 55 s of the fleet, 5 of 96 simulated runs with six outages ended
at up to 1.25 times it.

**Cause:** A worker spends some seconds before it notices an outage, and cannot record them.

**Status:** open. The store holds the same entries as after a kill, so a larger margin stops killed runs below
0.8: they already reach 0.82.

Half of the excess came from successors that started just before an outage and stored no entry. Charging the
expected number of them at each restart was simulated with a lifetime of 12 s: 2 of 80 runs with outages still
reached 1.23, and runs whose fleets were killed fell from 0.82 to 0.76.

An attached client also spends about $0.0004 on polls while a full disk refuses its entries for two minutes. With
one worker and a limit of $0.001, 6 of 80 simulated runs with outages ended above 1.2, and the worst at 1.51.

**Test:** An expected failure in `tests/simulation/test_metering.py`.
