"""The command line reference, from the Typer application."""

from collections import Counter

import typer.main

from docs.generator.markdown import GENERATED_NOTE, format_definitions, join_blocks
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
SHARED_INTRODUCTION = """
## Shared parameters

A command's synopsis names its arguments and the shared options that it takes. Its own options
follow below it.
"""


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


def describe_parameter(parameter):
    meaning = parameter.help or ""
    if parameter.default is not None and parameter.default is not False:
        meaning += f" Default: `{parameter.default}`."
    return (f"`{format_parameter(parameter)}`", meaning.strip())


def format_synopsis(name, command, shared_definitions):
    words = ["scatterfit", name]
    for parameter in command.params:
        if parameter.required:
            words.append(format_parameter(parameter))
        elif parameter.param_type_name == "argument":
            words.append(f"[{parameter.metavar.strip('[]')}]")
        elif describe_parameter(parameter) in shared_definitions:
            words.append(f"[{parameter.opts[0]}]")
    return f"`{' '.join(words)}`"


def format_command(name, command, shared_definitions):
    synopsis = format_synopsis(name, command, shared_definitions)
    definitions = [
        definition
        for definition in map(describe_parameter, command.params)
        if definition not in shared_definitions
    ]
    return join_blocks([f"## {name}", synopsis, command.help, format_definitions(definitions)])


def list_shared_definitions(commands):
    """Return the parameters that have the same meaning in several commands."""
    counts = Counter(
        describe_parameter(parameter) for _, command in commands for parameter in command.params
    )
    return sorted(definition for definition, count in counts.items() if count > 1)


def format_page():
    commands = list_commands(typer.main.get_command(app))
    shared_definitions = list_shared_definitions(commands)
    return join_blocks(
        [
            "# The command line",
            GENERATED_NOTE,
            INTRODUCTION,
            SHARED_INTRODUCTION,
            format_definitions(shared_definitions),
            *(format_command(name, command, shared_definitions) for name, command in commands),
        ]
    )
