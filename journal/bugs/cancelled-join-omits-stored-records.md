# The bill of a cancelled join omitted its stored records

**Found by:** a model that tested the sampled job.

**Symptom:** The records that a cancelled join leaves for `resume` were billed for an hour instead of a day. At full size, that omits $0.05.

**Cause:** A worker that exits before the join's commit reports its outputs as short-lived, because that commit deletes them.

**Fix:** While the join is not committed, the bill counts the outputs of its workers for a day. The cost limit still assumes an hour,
which is what they cost if the run continues.

**Test:** `test_the_records_of_a_cancelled_exchange_are_billed_for_a_day` in `tests/simulation/test_phases.py`.
