# Renamed filter key changes rows

**Found by:** a model that tested the recent fixes independently.

**Symptom:** A JSON key is renamed within a file, and the filter gives it a default with `coalesce`.
The later rows are kept or dropped by that default.

**Cause:** Only dropped rows are checked, and any rare key of the filter can count as the new name.

**Earlier status:** open. No fix was tried.

**Status:** fixed. A default [no longer hides](../json-keys.md) a key that disappears.

**Test:** `tests/data/formats/jsonl/test_key_presence.py`.
