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

**Partial fix:** Near the limit, a worker stores an entry that covers its successor's start before it invokes that
successor, which costs a write for each handover. Of 200 simulated runs with a lifetime of 12 s and six full disks, 2 now end
above 1.2 instead of 14, and the worst at 1.23 instead of 1.29. The lowest of 200 runs with killed fleets fell from 0.83 to
0.81, so the margin cannot grow further. [A client's polls](client-polls-in-write-outage-exceed-cost-limit.md) were another part.

The stored entries allow no complete fix. With one worker and a limit of $0.0011, a kill at each worker's second entry
gives 0.89 to 0.96 times the limit, and an outage at the same request gives 1.52 to 1.62 (six seeds, simulated). Both leave
the same entries, and they differ by more than the whole tolerance.

**Test:** `test_a_small_cost_limit_holds_through_six_outages` in `tests/simulation/test_metering.py`.
`test_a_small_cost_limit_holds_if_every_worker_meets_an_outage` is expected to fail.
