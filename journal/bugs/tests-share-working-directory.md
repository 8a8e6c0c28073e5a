# Two tests share an emulator

**Found by:** a model that ran the test suite in fresh clones.

**Symptom:** `make test` failed in 2 of 4 runs.

**Cause:** Two tests started an emulator in the checkout's `.scatterfit/` with different settings, and
failed if they overlapped.

**Fix:** `tests/conftest.py` gives every test module and every test an empty working directory.

**Test:** `pytest -n 2 --dist loadfile tests/models/test_family.py
tests/service/test_holdout_fraction.py`
