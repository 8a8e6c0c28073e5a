# `resume --worker-count` restarts an open replay

**Found by:** a model that tested the system independently.

**Symptom:** The rounds that the replay had computed were computed again. The model was right.

**Cause:** A `resume` that starts a fleet plans the repair anew, under a new generation.

**Status:** intended. The damaged object may have been restored, or a version pruned, since the first plan. The cost
is the time of the repeated rounds, and a `resume` without changes keeps a live replay.

**Test:** none.
