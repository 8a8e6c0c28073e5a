# Some stall reports are late or misleading

**Found by:** a model that tested the system independently.

**Symptom:** With the only worker machine down, the reason suggests the quota. With a store machine other than
the first down, no stall was recorded, and the client exited after 167 s against 150. Under load, one stall came
1 s late. Hanging claim writes were once reported after 92 s against 75, and failing ones as "no worker has
started".

**Cause:** The store does not show why no worker has started. The delays were not traced.

**Status:** open, except for the claim writes: both kinds stalled after 63 s or less, with a store error as the
reason (simulated). That of a hanging write names no key. The late stall of seed 3006815 in the
[audit](../promise-audit.md) did not reproduce either. The cases with several machines and with load were not
tried again.

**Test:** none.
