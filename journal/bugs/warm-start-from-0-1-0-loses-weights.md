# A warm start from release 0.1.0 lost the weights of padded identifiers

**Found by:** a model that tested upgrades independently.

**Symptom:** The AUC fell from 0.80 to 0.66, and the gate refused every night.

**Cause:** The warm start inherited the hash keys, but hashed canonical text where the base had hashed the spelling.

**Fix:** An inherited column keeps the rules of its base's feature version, as its `kept_notations`. The same mistake
affected `\\N` in version 2. The cost is that such a column has no canonical text until the chain starts from scratch.

**Test:** `tests/data/features/test_inherited_notations.py::test_chain_keeps_the_hashes_of_an_earlier_feature_version`.
