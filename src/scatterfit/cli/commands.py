"""The application with all its commands. Each module registers its own on `app`."""

from scatterfit.cli import (
    deployment,
    experiments,
    initialization,
    local,
    nightly,
    plan,
    report,
    runs,
    serving,
    training,
)
from scatterfit.cli.application import app

__all__ = ["app"]

_HELP_ORDER = [
    module.__name__
    for module in (
        initialization,
        training,
        serving,
        experiments,
        plan,
        runs,
        report,
        nightly,
        local,
        deployment,
    )
]
app.registered_commands.sort(key=lambda command: _HELP_ORDER.index(command.callback.__module__))
