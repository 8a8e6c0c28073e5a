# The retry of a submission replaced the operator's model

**Found by:** a model that tested the operator's tools independently.

**Symptom:** The logs were late, and the operator ran `train --date` before the next retry. The retry then trained the
date again, which undid a rollback or dropped a missed day that the operator had added.

**Cause:** A submission knew only of scheduled runs.

**Fix:** With a registry, it first reads the date's runs that started after `schedule.time`. It waits for one that has
no verdict yet, and ends if one was promoted. Earlier runs do not count, since their logs may be incomplete. A
client that is still inspecting or uploading its input has no run yet, so a retry in those seconds races with it like
any second run. The cost is one listing of the run index for each attempt.

A run that has none of the scheduled paths does not count unless it was promoted by hand, since the chain would lack the
day. A registry entry counts without its run, so that a first bucket in an older state does not repeat a rolled-back date.

**Test:** `tests/service/scheduling/test_outcomes.py::test_late_submission_keeps_the_operators_model`.
