# Every expression in every format

All allowed functions were compared with DuckDB only on Parquet and JSON lines, and only in training. The other formats and
`predict` had 22 expressions, although each format builds its own Arrow arrays.

`tests/data/expressions/test_allowed_functions.py` now has 417 expressions: one call of each of the 384 functions, and 33 uses of
operators. The oracle is a model without expressions, trained on the columns that DuckDB computes from the original 2,400 rows. The
parameters must be equal, and so must the predictions for the training input, an Arrow table, and 1 and 50 dicts.

| Format | Expressions |
| --- | --- |
| Parquet with dictionaries, plain and with views; Delta Lake; Iceberg | 417 each |
| Arrow, Arrow with views, pandas with Arrow types, Polars | 417 each |
| JSON lines, without structs and maps | 397 |
| CSV, without nested columns | 245 |

The whole product of 4,395 pairs takes 11 to 21 s for each format (measured), so CI gives each format another eleventh of the
expressions. It found [one bug](bugs/list-views-crash-training.md), and passes with its fix.
