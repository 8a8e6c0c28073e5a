# An attached client ignored a cost limit that another client had changed

**Found by:** a model that tested the cost limit independently.

**Symptom:** Every worker died at its start, and another client's `resume` raised the limit. The attached client
polled until the bill was 1.33 times the new limit.

**Cause:** The client's meter kept the budget that it had at the start, and ran once. When it reached that budget, a
second check against the latest control record found money left, and metering ended. That check also disagreed without
any `resume`, because it counted the client's stored entry instead of its current cost. A lowered limit was ignored too.

**Fix:** The meter follows the budget of the polled control record, alone decides that it is spent, and continues if a
newer record exists. Each change of the budget costs a listing and a write.

**Test:** `test_an_attached_client_meters_the_limit_that_another_client_has_set` in
`tests/simulation/test_metering.py`.
