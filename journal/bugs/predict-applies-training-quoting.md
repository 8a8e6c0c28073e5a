# `predict` read a standard CSV file with the training quoting

**Found by:** a model that tested serving independently.

**Symptom:** A model trained on TSV with `quoting = "none"` gave 3,013 of 9,000 rows another prediction in the CSV file
that pandas wrote.

**Cause:** `data.quoting` applied to every file to score, so the doubled and the surrounding quotes were hashed.

**Fix:** The feature spec records the delimiters of the sampled training files, and a file to score with another
delimiter has standard quoting. The bug first stayed open for a standard file with a training delimiter: there the bytes `"24""
monitor"` are a literal value of the training log, and `24" monitor` if pandas wrote them. A first fix decided from the
content, and [misread training files](predict-overrides-declared-quoting.md).

With `quoting = "backslash"`, doubled quotes are read correctly, and only a quoted value with a backslash differs:
`"a\\b,c"` has one backslash if Spark wrote it, and two if pandas did.

No reader can give both answers. With one export, the file `query`, `"24"" monitor"` is what the training writer gives for
the value `"24"" monitor"`, and what pandas gives for `24" monitor`. Refusing it would refuse the training file itself, so
the declared quoting applies.

**Status:** fixed. The remaining case is [refused](../quoting.md) unless `predict --quoting` decides.

**Test:** `tests/data/formats/delimited/test_serving_quoting.py`.
