# A cost limit that is lowered to a few seconds of the fleet is exceeded

**Found by:** a model that simulated lowered limits over fleet sizes and times.

**Symptom:** 12 live workers had run for 2 s when `resume` lowered the limit to 1.1 times their bill. The bill ended at 2.5
times that limit, and at up to 1.26 if they had been killed before their claims.

**Cause:** A live worker takes seconds to see the new control record. One that is still starting has stored nothing.

**Status:** open. No API ends an invocation, and refusing the limit would leave the run under the higher one.

**Test:** `test_a_cost_limit_that_is_lowered_to_a_few_seconds_of_the_fleet_holds` in `tests/simulation/test_metering.py` is
expected to fail.
