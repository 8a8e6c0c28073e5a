# `greatest` ordered numbers as strings

**Found by:** a model that tested clients with access logs.

**Symptom:** With one `-` in the numeric columns, `greatest(bid, floor) = bid` kept 1,537 of 3,999 rows, whereas `bid >= floor` was refused.
Reading the check showed further gaps: lists, derived columns, `nullif(bid, '-')`, a CASE, and a column with `-` in most rows.

**Cause:** The check of two readings ran the SQL of comparison operators on whole columns as numbers. It skipped functions, and any
comparison with a column or literal that was no number.

**Fix:** `list_orderings` finds each operation that orders the values of columns. `check_orderings` evaluates its operands, and applies it
to those strings and to their numbers. It follows derived columns, and replaces the separate check of JSON members. A column counts as
numeric if most of its rows or most of its distinct values are numbers. One declared operand decides the order. The gate and `evaluate`
compute a trained feature as serving does, because its job can no longer declare a type.

**Cost:** A job that orders such strings on purpose, such as `list_sort` of quoted ids, must declare the type. Each such ordering takes
about six queries per batch, or one per operand if all values have one width. That was not measured.

An ordering inside a lambda was unchecked at first. Now a parameter has the sources of its list, and the operands are evaluated for each element.
For `list_reduce`, each element is compared with the first one, because all pairs would take quadratic memory.

**No bug:** `left(x, 2)` and `x->>'bid'` are strings in every format, so DuckDB has only one result for them, which is the order of text.

**Test:** `tests/data/expressions/test_orderings.py`.
