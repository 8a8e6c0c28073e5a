"""Both emulators across several machines. See docs/guides/several-machines.md."""
