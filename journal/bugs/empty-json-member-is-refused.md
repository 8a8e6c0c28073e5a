# A JSON member with only nulls was refused beside a number

**Found by:** a model that tested the clients. Release 785eb06d has the bug too.

**Symptom:** `coalesce(auction['deal'], auction['bid'])` refused the job if no sampled row had a deal, unlike the dotted names.

**Cause:** Such a member had only the type VARCHAR.

**Fix:** After all other types of the object, inference tries the selected empty members as numbers, and then as Booleans. They are DOUBLE if the
expression's other numeric members all are, and otherwise BIGINT, which rounds no identifier.

Beside a top-level column, as in `coalesce(user['deal'], bid)`, the search instead read the floats of `bid` as strings, so the model refused a float
in a dict. `_restore_floats` now tries DOUBLE for the empty members in that case. The features of an existing chain keep their types.

**Limit:** All empty members of one object get the same type in an expression. A BIGINT member refuses a later fraction, like an
[empty column](empty-column-retypes-other-columns.md).

**Test:** `test_member_with_only_nulls_takes_a_type_that_its_expression_accepts` and `test_member_with_only_nulls_keeps_a_column_of_floats`
in `tests/data/expressions/test_member_types.py`.
