# A load failed while its model was replaced and exported again

**Found by:** a model that enumerated the interleavings of exports and a server.

**Symptom:** `load_model` or a starting server reported a missing table file, although the directory or URL had a whole model at every
moment. It needed two exports during one pause of the reader: another model, and then the first one again. No answer was wrong.

**Cause:** The reader took an unchanged tensor file as proof that the missing table file was damage.

**Fix:** An error counts only in the second attempt at the same tensor file.

**Cost:** A damaged export at a URL is downloaded twice before it is refused (from the code).

**Test:** `test_server_starts_while_a_model_is_replaced_and_restored` in `tests/service/serving/test_export_during_load.py`.
