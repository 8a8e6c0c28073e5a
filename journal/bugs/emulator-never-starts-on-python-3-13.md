# No emulator starts on Python 3.13

**Found by:** a model that tested the clients independently.

**Symptom:** `train`, `demo` and `emulator` failed with `NotADirectoryError`.

**Cause:** From Python 3.13, a Unix server looks up its socket's path in order to delete it later. The
control socket is bound through `/proc/self/fd/N`, and N is another file by then.

**Fix:** The server is started with `cleanup_socket=False`.

**Test:** `tests/emulator/test_launcher.py` under Python 3.13 (`make test PYTHON=python3.13` in a fresh
clone). `.ci/run` uses only the default interpreter.
