# `init` listed a sampling weight and integer times as features

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** A `weight` that depends on the label leaks it, and `createdAt` in seconds is a new category in every row.

**Cause:** No rule covered those names.

**Fix:** `init` leaves out a column named like a weight, and an integer whose name ends in the word `at` or `timestamp`.
A comment in the job names them.

**Test:** `test_weights_and_integer_times_are_left_out` in `tests/service/test_init.py`.

**Cost:** A product's `weight` must be added by the user.
