# After an upgrade, the gate refused a sparse column with null markers

**Found by:** a model that tested recent fixes independently.

**Symptom:** Every healthy night was refused if a column was mostly `NULL` and the incumbent had no exact counts.

**Cause:** The incumbent's profile counts kept markers as values, and the candidate's exact counts do not.

**Fix:** If such an incumbent keeps a notation of the column, the candidate's profile must show the loss too.

**Test:**
`tests/nightly/test_stored_presence.py`.
