# Fractions are refused as versions

**Found by:** a model that fixed related bugs.

**Symptom:** A filter such as `x >= '0.5'` orders partitions such as `0.25`, which could be versions.
The job is refused.

**Cause:** Numbers and versions have different orders.

**Status:** open. A fix was drafted, but not verified.

**Test:** None.
