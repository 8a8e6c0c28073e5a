# `predict` ignored the declared quoting of a training file

**Found by:** a model that tested the changes to serving independently.

**Symptom:** With `quoting = "none"`, `predict` scored values such as `"24"" monitor"` of the training file as unseen
ones, unless another row had a stray quote.

**Cause:** The parser switched to standard quoting if all quotes in a block fitted it.

**Fix:** The detection is deleted. The quoting [follows from the delimiter](predict-applies-training-quoting.md), so no
row affects another. Exports of earlier releases record no delimiters, and apply `data.quoting` to every file.

**Test:** `test_file_without_quoting_keeps_its_quotes` in `tests/data/formats/delimited/test_serving_quoting.py`.
