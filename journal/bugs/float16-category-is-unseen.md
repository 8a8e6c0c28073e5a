# A fractional category in float16 became an unseen value

**Found by:** a model that tested commit 785eb06d.

**Symptom:** The categories 0.1, 0.3 and 0.7 all had one prediction in an `FP16` tensor.

**Cause:** A float16 is hashed as its float32 text, such as 0.099975586.

**Fix:** `serve` refuses a category whose float16 is not exactly its shortest text. Hashing that text instead was rejected: it
turns 123.45 into 123.44, and changes the predictions of models that were trained on float16.

**Second fix:** For tables and files, feature version 6 combines the two. A float16 category has its shortest text if that is exact
or has at most 3 digits, which float16 always preserves. Any other value, such as 123.44, is refused in training and in serving
alike, so no export needs to record the type. A mark in the export alone would have left a model of float16 wrong for doubles.
Earlier exports keep their hashes, and `serve` keeps its stricter check for their sake.

**Cost:** Training refuses a float16 category such as 1/3. A chain learns its fractional float16 categories anew.

**Test:** `test_request_without_a_known_meaning_is_refused`, `test_float16_category_in_a_table_is_refused_or_has_its_shortest_text`
and `test_model_of_float16_categories_scores_their_decimals` in `tests/service/serving/test_inference_protocol.py`.
