# A fractional category in float16 became an unseen value

**Found by:** a model that tested commit 785eb06d.

**Symptom:** The categories 0.1, 0.3 and 0.7 all had one prediction in an `FP16` tensor.

**Cause:** A float16 is hashed as its float32 text, such as 0.099975586.

**Fix:** `serve` refuses a category whose float16 is not exactly its shortest text. Hashing that text instead was rejected: it
turns 123.45 into 123.44, and changes the predictions of models that were trained on float16.

**Status:** open for a float16 column in a table or a Parquet file. An export does not record whether training had float16,
so the same refusal would reject a model's own training file.

**Test:** `test_request_without_a_known_meaning_is_refused` in `tests/service/serving/test_inference_protocol.py`,
and the expected failure `test_float16_category_in_a_table_is_refused_or_has_its_shortest_text`.
