# The emulator never started on conda-forge's Python

**Found by:** a model that followed the README independently on Python 3.13.

**Symptom:** `make demo`, and every other command that starts an emulator, failed.

**Cause:** That build of Python has no `os.pidfd_open`, although the kernel has the system call.

**Fix:** `emulator/pidfd.py` makes the system call through `ctypes`, on every build.

**Test:** `tests/emulator/test_pidfd.py`.
