# An object was refused for omitting a rarely missing member

**Found by:** a model that tested the clients. It was a regression of the [check for renamed keys](renamed-key-is-scored-as-missing.md).

**Symptom:** `geo = {"country": "US"}` got status 400 if under 0.1% of the training rows lacked `geo.city`, although the model reads `country`. So did
a list whose only element omitted a member that 30% of the training elements lacked. Release 785eb06d scored both.

**Cause:** Any sibling key counted as the new name. The profile of a list counts only the rows without any value.

**Fix:** Such a member, and every member of a list, is required only beside a key that the model does not read and, after training on JSON, that training did not have.

That fix first counted a key as known if any level of the object had it, so `items.id` instead of `items.item_id` was scored as missing beside
`items.seller.id`. Whole paths are compared now, and an unknown path that ends with the member's key counts as its new name.
`test_key_that_is_read_at_another_level_is_unknown` shows it.

**Limit:** A model of Parquet records no unread members, so one of them beside the absent member still causes the refusal, which names the keys.

**Test:** `test_rarely_missing_member_is_required_only_beside_an_unknown_key` in `tests/service/serving/test_request_invariance.py`.
