# A filter was refused for a JSON key that dropped no row

**Found by:** a model that tested the input fixes independently.

**Symptom:** `is_bot IS NOT TRUE AND country = 'US'` was refused for a gap of `is_bot`, in which some rows lacked `country`.

**Cause:** A dropped row was attributed to every unknown operand, and to a condition whose branches agree.

**Fix:** Only the operands that decide `AND` or `OR` count, and a condition only if its branches differ.

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
