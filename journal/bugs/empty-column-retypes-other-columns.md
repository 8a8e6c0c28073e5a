# An empty column turned the numbers of its expression into strings

**Found by:** a model that tested clients with ordinary CSV and JSON files.

**Symptom:** With an always empty `deal_bid`, the filter `greatest(deal_bid, bid, floor) = bid` kept 1,537 of 4,000 rows, without a
note. A model with `coalesce(deal_bid, bid)` refused floats in Parquet, and so did one with `coalesce(unit_price, price)` of a renamed
column. Beside a declared DOUBLE, a column that started on the holdout's day became BIGINT and refused 9.5.

**Cause:** The first candidate type of an empty column was VARCHAR, and the search changed the types of later columns until the SQL was
valid. The renamed column had another cause: an absent column of text has the origin `partition`, so the rule for the partition value
`2.10` applied to it.

**Fix:** `rank_empty_types` asks DuckDB for the type of the operands around the column, with the column as NULL, and puts the first type
that leaves the other columns unchanged in front. The partition rule ignores absent columns.

**Rejected:** DOUBLE for every empty number. It would round `coalesce(new_id, old_id)`, and change `x // 2` and `concat(x, '_')`. So DOUBLE
replaces BIGINT only where the syntax tree shows that 7 and 7.0 give the same result, and no sampled operand exceeds 2^53. Probing with
invented values was dropped too: a condition on another column can hide the difference.

**Regressions:** Both were accepted by 785eb06d.

- `coalesce(user_uuid, user_id)` refused the first UUID. If the job only hashes, concatenates or tests such integers for null, they are now read as
  VARCHAR with `InputType.has_integers`, which keeps the null markers and reads `7.0` as `7`. A plain VARCHAR would have taken `NA` for an id.
- A chain whose feature had ordered numbers as strings beside an empty column was refused by the [check of orderings](greatest-orders-numbers-as-text.md).
  Such a feature now gets the types of a new job, unless that changes a sampled string, as in `greatest(deal, bid) || '_'`. Then the refusal remains.

**Cost:** Inspection binds a few more queries for each empty column. Any other feature of an existing chain keeps its types while the column is empty.

**Still open:** Where the kind of number is unknown, a later value can still be refused until a run has sampled one:
9.5 in a categorical `coalesce(x, 0)`, or a stored integer above 2^53 in `x > 0`. So can a word beside stored integers, or beside fractions.

**Test:** `tests/data/expressions/test_empty_columns.py`, in which `test_empty_column_beside_an_integer_accepts_a_later_fraction` is expected to fail.
