# `evaluate` scored training rows without a note

**Found by:** a model that tested release 4f0fb5a4.

**Symptom:** The metrics on the training input overstated the model, and looked like those on new rows.

**Cause:** An export has neither paths nor rows.

**Fix:** The feature spec keeps the fingerprints of up to 256 positive rows whose features occur once in the sample.
`evaluate` notes if it finds ten of them, and if nearly all rows with those features are positive, which independent
repeats are not. Names and sizes of files were rejected, because they miss copies and data frames, and would make an
export depend on the format.

**Limit:** It misses a small part of the training input, the earlier nights of a chain, inputs with few distinct rows,
and large event streams whose sample has no real labels.

The first version also gave the note for new rows that were all positive, or whose features decided their label. Neither kind of input gets it now.
Nor does a log in which most repeated features are exact copies of a row.

**Test:** `tests/service/serving/test_evaluation_notes.py`.
