# Inherited bins made a field constant

**Found by:** a model that tested serving independently.

**Symptom:** After prices moved from 100..110 to 120..130, a warm start had an AUC of 0.508, against 0.821 from scratch.

**Cause:** Inherited boundaries never changed, so all values fell into the last bin.

**Fix:** An outermost bin that has most of a night's sample is divided. Replacing the boundaries was rejected, because
the old weights would get another meaning. Lower boundaries get negative indices, so every old bin keeps its hash.
Instants are exempt, and a field stops at 512 boundaries, since hashing takes time for each.

**Test:**
`tests/data/sampling/test_bin_choice.py::test_chain_adds_bins_for_a_new_range_and_keeps_the_hashes_of_the_old_ones`.
