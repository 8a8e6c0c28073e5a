"""One machine of an emulator that spans several. It is slow to import, unlike `servers`."""

from scatterfit.emulator.machines.server import Machine, serve_machine

__all__ = ["Machine", "serve_machine"]
