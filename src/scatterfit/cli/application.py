"""The Typer application and the options that commands share."""

from datetime import date
from importlib.metadata import version
from pathlib import Path
from typing import Annotated, Any

import typer

from scatterfit.config.nightly import parse_date
from scatterfit.config.overrides import parse_override
from scatterfit.errors import InvalidJobError

app = typer.Typer(
    help="Train models on function workers that talk only to an object store.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
    context_settings={"help_option_names": ["-h", "--help"]},
)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"scatterfit {version('scatterfit')}")
        raise typer.Exit


@app.callback()
def accept_global_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version and exit.")
    ] = False,
) -> None:
    pass


def create_date_option(help_text: str) -> Any:
    return typer.Option(parser=parse_date, metavar="YYYY-MM-DD[THH]", help=help_text)


def parse_overrides(assignments: list[str] | None) -> dict[str, Any]:
    return dict(map(parse_override, assignments or ()))


DateOption = Annotated[
    date | None, create_date_option("The value of {date} in the job. Default: today, UTC.")
]
JobArgument = Annotated[Path, typer.Argument(metavar="JOB", help="The job file.")]
SetOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set",
        metavar="TABLE.KEY=VALUE",
        help="Override a key of the job file with a TOML value or a bare string. Repeatable.",
    ),
]
RunArgument = Annotated[str, typer.Argument(metavar="RUN", help="The run id.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]
OutputOption = Annotated[
    str | None,
    typer.Option(
        "--output",
        metavar="DIR",
        help="Export to this directory or s3:// URL. With a registry, only a promoted model.",
    ),
]
DetachOption = Annotated[bool, typer.Option("--detach", help="Start the workers and return.")]
CheckOption = Annotated[
    bool, typer.Option("--check", help="Exit with 4 if the gate has refused the model.")
]
PlatformOption = Annotated[
    Path | None,
    typer.Option(
        "--platform",
        metavar="FILE",
        help="The platform file. Default: the job's store, $SCATTERFIT_PLATFORM or an emulator.",
    ),
]


def parse_streams(assignments: list[str]) -> dict[str, list[str]]:
    return _group_patterns(assignments, "--events", "LABEL=INPUT")


def parse_lookups(assignments: list[str] | None) -> dict[str, list[str]]:
    return _group_patterns(assignments or [], "--lookup", "NAME=INPUT")


def _group_patterns(assignments: list[str], option: str, notation: str) -> dict[str, list[str]]:
    patterns: dict[str, list[str]] = {}
    for assignment in assignments:
        name, _, pattern = assignment.partition("=")
        if not pattern:
            raise InvalidJobError(f"{option} is {assignment!r}, expected {notation}")
        patterns.setdefault(name, []).append(pattern)
    return patterns
