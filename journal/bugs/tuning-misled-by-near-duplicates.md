# Tuning overfitted on copies that differ in one field

**Found by:** a model that tested the served model independently.

**Symptom:** With each impression logged by three servers, tuning raised the log loss from 0.463 to 0.940.

**Cause:** Only exact copies were kept together, so the trials rewarded memorizing.

**Fix:** Tuning hashes its sample once without each field. If that adds 5% of repeats whose labels agree,
those rows are kept together. Copies that differ in two fields are not found.

**Test:**
`tests/service/submission/test_repeated_features.py::test_tuning_does_not_reward_memorizing_copies_from_other_servers`.
