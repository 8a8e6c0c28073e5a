# A restart of the emulator ended an attached `train`

**Found by:** a model that tested plain use after release 785eb06d.

**Symptom:** After a restart on the same ports, `train` exited with status 3 and no export, while the watchdog finished
the run.

**Cause:** Each start generated credentials, and a client reads them once.

**Fix:** `scatterfit emulator` keeps them in `credentials.json`, with mode 0600. That covers every client, unlike a
reconnection in each. An automatic emulator has new ports at each start and must work on a full disk, so it still
generates them.

**Test:** `test_credentials_outlive_a_restart_until_their_file_is_damaged` in `tests/emulator/test_launcher.py`.

**Cost:** The credentials stay on disk while the emulator is stopped.
