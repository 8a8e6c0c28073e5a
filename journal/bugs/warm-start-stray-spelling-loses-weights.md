# A stray spelling cost a column its weights

**Found by:** a model that tested serving independently.

**Symptom:** One `123` among 6,000 identifiers such as `000123` lowered a warm start's AUC from 0.759 to 0.644.

**Cause:** The night added `padded_integer` to the kept notations, so every padded identifier got another hash than in
the base.

**Fix:** The feature spec lists the notations that the chain's samples have rewritten, and those are never kept later.
Freezing the kept notations was rejected: the version `1.10` would merge with `1.1` on the night of its release. A base
of an earlier release has no such list, so the first night's sample stands in for it. The cost is that a chain which has
trained `1.10` as `1.1` keeps them merged until it starts from scratch.

Letting a later night keep `fraction` separated those versions. But one `1.1` among 200 prices in steps of 0.05 then
changed the hashes of 90, and frames of floats were refused (measured). Both chains have `1.10` on one night, and `1.10`
and `1.1` on the next, so the attempt was dropped.

**Test:** `tests/data/features/test_inherited_notations.py::test_stray_spelling_does_not_change_a_hash`.

Such a night is now refused until `data.spellings` decides: `test_versions_are_distinct_after_a_night_with_only_the_padded_one`
in the same file.
