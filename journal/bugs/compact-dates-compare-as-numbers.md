# Compact dates compare as numbers

**Found by:** a model that fixed related bugs.

**Symptom:** A filter orders digits by a quoted literal of another length, as `hour >= '141025'` for 14102401.
Two-digit years compare as numbers, and identifiers that are valid dates compare as dates.

**Cause:** The digits do not show whether they are dates.

**Status:** open. A fix was drafted, but not verified.

**Test:** None.
