"""Both emulators across several machines. See docs/guides/emulator.md."""
