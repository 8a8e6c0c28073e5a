# `serve` stopped following a registry after the emulator restarted

**Found by:** a model that tested release 785eb06d.

**Symptom:** The server kept its model through a later rollback.

**Cause:** Each start of the emulator has new credentials, and the server connected only once.

**Fix:** It connects again after the store refuses a poll. It does not after an outage, because that would start a
second emulator in the directory of a stopped one. So the emulator must keep its store's port.

**Test:** `test_server_connects_again_after_its_credentials_are_refused` in
`tests/service/serving/test_model_sources.py`.
