# Quoted lines are refused as rows

**Found by:** a model that fixed related bugs.

**Symptom:** The lines of a valid quoted value look like rows.
The row counts as malformed.

**Cause:** Two stray quotes give the same bytes.

**Status:** open. No fix was tried.

**Test:** None.
