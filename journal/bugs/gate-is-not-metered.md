# The gate can take the bill past the cost limit

**Found by:** a model that tested the cost limit independently.

**Symptom:** A fault-free `dcn` run with a registry and a limit of $0.003 ended at 1.29 times the limit. A second one ended
at 1.09, and a script could not repeat the first.

**Cause:** The gate is billed to the run, and has no check of the budget.

**Fix:** The run [reserves](../gate-resources.md) the gate's predicted cost. A frozen gate, like a frozen worker, cannot stop.

Another fix was built and undone. The gate's duration is unknown when it is invoked, so `request_promotion`
invoked it only if 1.2 times the limit paid for its whole lifetime, which costs $0.044. That passed both tests below, but
left healthy detached runs unpromoted. On real processes, with one run per cell:

| Limit | Without the fix | With it |
| --- | --- | --- |
| $0.003 | Promoted at 0.42 times the limit | Not promoted, at 0.21 |
| $0.03 | Promoted at 0.04 | Not promoted, at 0.02 |
| $0.05 | Promoted at 0.02 | Promoted at 0.02 |

A meter inside the gate was not tried. It would stop neither a frozen gate nor the imports and scoring that block its event loop.

**Test:** `tests/service/test_gate_cost.py`, which prices the requested invocations instead of running them.
