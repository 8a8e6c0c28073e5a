# The gate can take the bill past the cost limit

**Found by:** a model that tested the cost limit independently.

**Symptom:** A fault-free `dcn` run with a registry and a limit of $0.003 ended at 1.29 times the limit. A second one ended
at 1.09, and a script could not repeat the first.

**Cause:** The gate is billed to the run, and has no check of the budget.

**Status:** open. No fix was tried.

**Test:** None yet.
