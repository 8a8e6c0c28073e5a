"""The emulator as a platform. No other package imports `emulator`."""
