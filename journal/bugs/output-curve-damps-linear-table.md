# A curve on the output makes a linear table count as deep

**Found by:** a model that tested the damping of further epochs.

**Symptom:** With `logits.clamp(-10, 10)`, a wide-and-deep module had a normalized entropy of 0.893 after 8 epochs, and 0.817 without the clamp (measured).

**Cause:** A table counted as feeding a hidden layer if it changed any bit of that layer's gradient. Through the derivative of the curve, every table does.

**Fix:** The probe compares the direction of each row's gradient, which such a curve only scales.

**Test:** `test_only_a_table_that_feeds_a_hidden_layer_is_damped` in `tests/models/families/pytorch/test_several_epochs.py`
