"""The command line reference, from the Typer application."""

import typer.main

from docs.generator.markdown import GENERATED_NOTE, format_table, join_blocks
from scatterfit.cli.commands import app

INTRODUCTION = """
`scatterfit COMMAND --help` prints the same information, and `scatterfit --version` prints the
version. Results go to standard output. Progress, notes and errors go to standard error.

| Exit status | Meaning |
| --- | --- |
| 0 | The command succeeded, or the run is still running |
| 1 | The run failed or was cancelled, `verify` found damage, or another error occurred |
| 2 | The job file, an argument or the input is invalid |
| 3 | The run has stalled, and [`resume`](../guides/operations.md#resume-a-run) can continue it |
| 4 | With `--check`, a night [needs attention](../guides/nightly.md#monitor-the-nights) |
| 130 | You interrupted the command with Ctrl-C |
"""
SHARED_OPTION_NAMES = ("--json", "--platform")


def list_commands(group, prefix=""):
    """Return (name, command) for each command under `group`, in the order of the help."""
    commands = []
    for name, command in group.commands.items():
        if hasattr(command, "commands"):
            commands += list_commands(command, f"{prefix}{name} ")
        else:
            commands.append((prefix + name, command))
    return commands


def format_parameter(parameter):
    if parameter.param_type_name == "argument":
        return parameter.metavar
    if parameter.is_flag:
        return parameter.opts[0]
    return f"{parameter.opts[0]} {parameter.metavar or 'VALUE'}"


def format_row(parameter):
    meaning = parameter.help or ""
    if parameter.default is not None and parameter.default is not False:
        meaning += f" Default: `{parameter.default}`."
    return (f"`{format_parameter(parameter)}`", meaning.strip())


def format_usage(name, command):
    words = ["scatterfit", name]
    for parameter in command.params:
        text = format_parameter(parameter).strip("[]")
        words.append(text if parameter.required else f"[{text}]")
    return f"`{' '.join(words)}`"


def format_command(name, command, shared_rows):
    rows = [row for row in map(format_row, command.params) if row not in shared_rows]
    table = format_table(["Parameter", "Meaning"], rows) if rows else None
    return join_blocks([f"## {name}", format_usage(name, command), command.help, table])


def format_page():
    commands = dict(list_commands(typer.main.get_command(app)))
    shared_rows = [
        format_row(parameter)
        for parameter in commands["train"].params
        if parameter.opts[0] in SHARED_OPTION_NAMES
    ]
    return join_blocks(
        [
            "# The command line",
            GENERATED_NOTE,
            INTRODUCTION,
            format_table(["Option of most commands", "Meaning"], shared_rows),
            *(format_command(name, command, shared_rows) for name, command in commands.items()),
        ]
    )
