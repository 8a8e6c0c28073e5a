# Suspending a store process ends the emulator

**Found by:** a model that tested the emulator and its machines independently.

**Symptom:** SIGSTOP and SIGCONT ended the emulator with "a server process died".

**Cause:** The supervisor took every SIGCHLD for a death, but a child that stops or continues causes one
too.

**Fix:** It asks `waitid` whether a child has exited.

**Test:** `test_server_continues_after_its_processes_were_suspended` in
`tests/emulator/store/test_server.py`
