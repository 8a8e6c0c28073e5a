# After a restore, `serve` kept a model whose number had been taken again

**Found by:** a model that tested release 785eb06d.

**Symptom:** The whole store was restored to two models, and a rollback added a new entry 3. A server of the lost model
3 reported it as current.

**Cause:** The revision of a registry was only the entry's number.

**Fix:** It includes the entry's run.

**Test:** `test_server_follows_a_number_that_a_restore_has_given_to_another_model` in
`tests/service/serving/test_model_sources.py`.
