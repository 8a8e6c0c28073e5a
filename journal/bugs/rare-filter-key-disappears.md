# A rare JSON key of the filter can be renamed unnoticed

**Found by:** a model that reviewed the check for disappearing keys.

**Symptom:** With `is_bot` in 5% of the records, the rows after its rename to `bot` pass `is_bot IS NOT TRUE`.

**Cause:** Only a key that over a tenth of a file's first records have is watched, because a rarer one has long gaps by
chance. See [the design](../json-keys.md).

**Status:** open. The records equal those of a period without bots in which an unrelated key was added, so a refusal
would also hit valid files.

**Tried and not kept:** A key in 8 or more of the first 256 records was watched too, and refused if a long gap had a new key that
often. That refused 52 of 100 renames of a key with a share of 0.5% to 9%, instead of none. It also refused 16 of 100 valid logs with
three flags that occur in bursts, instead of 2 (simulated).

**Test:** `test_renamed_rare_key_of_the_filter_is_refused` in `tests/data/formats/jsonl/test_key_presence.py`, which is
expected to fail.
