# An attention mask in a buffer disabled the intercept

**Found by:** a model that tested release 785eb06d.

**Symptom:** Such a module got no fitted intercept, and had a calibration of 1.47 on the next day.

**Cause:** The probe for the added parameter replaced the mask with values near 1, so all outputs were NaN.

**Fix:** If that probe finds nothing, a second one only scales the constants, which keeps their zeros and integers. Leaving them
unchanged would accept a bias before a normalization whose variance starts at 1.

**Test:** `tests/models/families/pytorch/test_fitted_intercept.py`.
