"""Commands that use an exported model."""

import sys
from typing import Annotated

import msgspec
import typer

import scatterfit
from scatterfit.cli.application import (
    JsonOption,
    PlatformOption,
    app,
    parse_lookups,
    parse_overrides,
    parse_streams,
)
from scatterfit.cli.display import (
    allow_closed_output,
    display_run,
    exit_with_result,
    print_json,
    print_table,
)
from scatterfit.config.data import Quoting
from scatterfit.core.metrics import Metrics
from scatterfit.core.segments import SegmentMetrics, tabulate_segments

ModelArgument = Annotated[
    str, typer.Argument(metavar="MODEL", help="The directory or s3:// URL of an export.")
]
InputArgument = Annotated[
    list[str], typer.Argument(metavar="INPUT...", help="Files, directories, globs or s3:// URLs.")
]
TrustOption = Annotated[
    bool, typer.Option("--trust-code", help="Import and call the builder of a `torch` model.")
]
QuotingOption = Annotated[
    Quoting | None, typer.Option(help="The quoting of CSV and TSV files, as in `data.quoting`.")
]
SegmentsOption = Annotated[
    list[str] | None,
    typer.Option("--segment", metavar="NAME", help="Replaces `data.segments`. Repeatable."),
]
StreamsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--events", metavar="LABEL=INPUT", help="Join a label's event stream. Repeatable."
    ),
]
LookupsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--lookup", metavar="NAME=INPUT", help="Join a table of `data.lookups`. Repeatable."
    ),
]
CutoffOption = Annotated[
    str | None, typer.Option(metavar="TIME", help="The instant up to which labels are known.")
]
NoFilterOption = Annotated[
    bool,
    typer.Option(
        "--no-filter", help="Ignore `data.filter`, and the conditions on events with `{date}`."
    ),
]


@app.command("predict")
def predict_rows(
    model_path: ModelArgument,
    patterns: InputArgument,
    label: Annotated[
        str | None, typer.Option(help="Print only this label, instead of one column per label.")
    ] = None,
    lookups: LookupsOption = None,
    trust_code: TrustOption = False,
    quoting: QuotingOption = None,
    platform: PlatformOption = None,
) -> None:
    """Print one prediction per row, in input order. For clicks, it is the probability."""
    model = scatterfit.load_model(
        model_path, lookups=parse_lookups(lookups), trust_code=trust_code, platform=platform
    )
    with allow_closed_output():
        for predictions in model.iterate_predictions(patterns, label=label, quoting=quoting):
            column_count = predictions.shape[1] if predictions.ndim == 2 else 1
            line = "\t".join(["%.9g"] * column_count) + "\n"
            sys.stdout.write(line * len(predictions) % tuple(predictions.ravel().tolist()))


@app.command("evaluate")
def evaluate_model(
    model_path: ModelArgument,
    patterns: InputArgument,
    is_json: JsonOption = False,
    segments: SegmentsOption = None,
    streams: StreamsOption = None,
    lookups: LookupsOption = None,
    label_cutoff: CutoffOption = None,
    skips_filter: NoFilterOption = False,
    trust_code: TrustOption = False,
    quoting: QuotingOption = None,
    platform: PlatformOption = None,
) -> None:
    """Print the metrics of an exported model on labelled rows."""
    result = scatterfit.evaluate(
        model_path,
        patterns,
        segments=segments or None,
        events=parse_streams(streams or []),
        lookups=parse_lookups(lookups),
        label_cutoff=label_cutoff,
        apply_filter=not skips_filter,
        quoting=quoting,
        trust_code=trust_code,
        platform=platform,
    )
    if is_json:
        print_json(result)
        return
    rows = [("model digest", result.model_digest), ("rows", f"{result.row_count:,}")]
    for kind in ("skipped", "immature", "filtered"):
        if count := getattr(result, f"{kind}_row_count"):
            rows.append((f"{kind} rows", f"{count:,}"))
    print_table(rows + _format_metrics(result.metrics))
    heads = [
        SegmentMetrics(column="label", value=name, row_count=head.row_count, metrics=head.metrics)
        for name, head in result.labels.items()
        if len(result.labels) > 1
    ]
    for table in tabulate_segments(heads) + tabulate_segments(result.segment_metrics):
        print()
        print_table(table)


@app.command("score")
def score_files(
    model_path: ModelArgument,
    patterns: InputArgument,
    output_directory: Annotated[
        str, typer.Option("--output", metavar="DIR", help="An empty directory or s3:// prefix.")
    ],
    kept_names: Annotated[
        list[str] | None,
        typer.Option("--keep-column", metavar="NAME", help="Copy this column too. Repeatable."),
    ] = None,
    lookups: LookupsOption = None,
    assignments: Annotated[
        list[str] | None,
        typer.Option(
            "--set",
            metavar="TABLE.KEY=VALUE",
            help="Set a key of [workers], [limits] or [emulator]. Repeatable.",
        ),
    ] = None,
    is_json: JsonOption = False,
    trust_code: TrustOption = False,
    quoting: QuotingOption = None,
    platform: PlatformOption = None,
) -> None:
    """Predict on function workers, and write Parquet files and then `_SUCCESS`."""
    with display_run(platform) as show:
        result = scatterfit.score(
            model_path,
            patterns,
            output_directory,
            keep_columns=kept_names or (),
            lookups=parse_lookups(lookups),
            overrides=parse_overrides(assignments),
            quoting=quoting,
            trust_code=trust_code,
            platform=platform,
            on_progress=show,
        )
    exit_with_result(result, is_json)


@app.command("serve")
def serve_model(
    model_path: Annotated[
        str,
        typer.Argument(
            metavar="MODEL", help="The directory or s3:// URL of an export, or registry:NAME."
        ),
    ],
    lookups: Annotated[
        list[str] | None,
        typer.Option(
            "--lookup",
            metavar="NAME=INPUT",
            help="Look up keys in the latest versions of this table, and follow it. Repeatable.",
        ),
    ] = None,
    host: Annotated[str, typer.Option(help="The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="0 selects a free one.")] = 8000,
    name: Annotated[
        str | None, typer.Option(help="The model's name in request paths. Default: any name.")
    ] = None,
    poll_seconds: Annotated[
        float | None,
        typer.Option(
            help="Between checks for a new model or table. Default: 1, or 10 in the store."
        ),
    ] = None,
    max_request_mb: Annotated[float, typer.Option(help="A larger body gets status 413.")] = 8,
    trust_code: TrustOption = False,
    platform: PlatformOption = None,
) -> None:
    """Answer HTTP requests of the Open Inference Protocol, always with the newest model."""
    scatterfit.serve(
        model_path,
        lookups=parse_lookups(lookups),
        host=host,
        port=port,
        name=name,
        poll_seconds=poll_seconds,
        max_request_mb=max_request_mb,
        trust_code=trust_code,
        platform=platform,
        on_ready=lambda url: print(url, flush=True),
    )


def _format_metrics(metrics: Metrics) -> list[tuple[str, str]]:
    items = msgspec.structs.asdict(metrics).items()
    return [(name.replace("_", " "), f"{value:.5f}") for name, value in items if value is not None]
