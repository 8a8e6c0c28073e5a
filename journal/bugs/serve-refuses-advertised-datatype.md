# `serve` refused the datatype that it advertised

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** A numeric timestamp that an expression also read was advertised as FP64, which got status 400.

**Cause:** Every numeric feature was FP64, but an expression reads no number as a time, because its unit is unknown.

**Fix:** A column that expressions read as a date, time or interval is BYTES.

**Test:** `test_numeric_times_are_accepted_in_their_advertised_datatypes` in
`tests/service/serving/test_inference_protocol.py`.

**Cost:** None.
