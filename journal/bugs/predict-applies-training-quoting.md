# `predict` read a standard CSV file with the training quoting

**Found by:** a model that tested serving independently.

**Symptom:** A model trained with `quoting = "none"` gave 3,013 of 9,000 rows another prediction in the CSV file that
pandas wrote.

**Cause:** `data.quoting` applied to every file to score, so the doubled and the surrounding quotes were hashed.

**Fix:** A file to score switches to standard quoting at the first block that has a doubled quote within a quoted value,
unless a stray quote has shown the training's quoting. Binding the quoting to the delimiter was rejected, since pandas
quotes TSV too. Two inputs cannot be told apart: the bytes `"desk"` are the value with its quotes in unquoted logs, and
`desk` from a writer that quotes all strings. They keep the training's meaning. Such a writer also quotes its header,
which is refused.

**Test:** `tests/data/text/test_serving_quoting.py`.
