# A torn ledger line stops the emulator with msgspec 0.19 or 0.20

**Found by:** a model that ran `make test-lowest`.

**Symptom:** Opening a ledger with a partial line raises `msgspec.DecodeError`.

**Cause:** The ledger skips a line on `ValueError`, of which `DecodeError` is a subclass only since msgspec 0.21.

**Fix:** The package requires msgspec 0.21, which covers every handler of `ValueError`.

**Test:** The two tests of partial lines in `tests/emulator/functions/test_ledger.py` failed under `make test-lowest`.
