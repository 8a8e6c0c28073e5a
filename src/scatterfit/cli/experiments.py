"""Commands that compare models and their fields."""

from itertools import groupby
from typing import TYPE_CHECKING, Annotated

import typer

import scatterfit
from scatterfit.cli.application import JsonOption, PlatformOption, app, parse_lookups, parse_streams
from scatterfit.cli.display import print_json, print_table
from scatterfit.cli.serving import (
    CutoffOption,
    InputArgument,
    LookupsOption,
    NoFilterOption,
    QuotingOption,
    SegmentsOption,
    StreamsOption,
    TrustOption,
)
from scatterfit.core.segments import format_segment_value

if TYPE_CHECKING:
    from scatterfit.models.serving.paired_metrics import PairedDifference
    from scatterfit.service.experiments.field_importance import FieldImportance

RISING_METRIC_NAMES = ("auc", "accuracy")
"""Those for which more is better."""
DIFFERENCE_HEADINGS = ("A", "B", "B - A", "95% interval", "")
SEGMENT_FIELD_COUNT = 3
"""The fields that the table shows of each segment. JSON has all."""

GroupOption = Annotated[
    str | None,
    typer.Option(metavar="COLUMN", help="Rows with one value, such as a user's, are dependent."),
]


@app.command("compare")
def compare_models(
    a_path: Annotated[str, typer.Argument(metavar="A", help="The export to compare with.")],
    b_path: Annotated[str, typer.Argument(metavar="B", help="The other export.")],
    patterns: InputArgument,
    is_json: JsonOption = False,
    group: GroupOption = None,
    segments: SegmentsOption = None,
    streams: StreamsOption = None,
    lookups: LookupsOption = None,
    label_cutoff: CutoffOption = None,
    skips_filter: NoFilterOption = False,
    trust_code: TrustOption = False,
    quoting: QuotingOption = None,
    platform: PlatformOption = None,
) -> None:
    """Print two exports' metrics on the same rows, and whether they differ beyond the noise."""
    result = scatterfit.compare(
        a_path,
        b_path,
        patterns,
        group=group,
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
    counts = [("rows", f"{result.row_count:,}")]
    if result.unpaired_row_count:
        counts.append(("rows of only one model", f"{result.unpaired_row_count:,}"))
    print_table(counts)
    for label, metrics in result.labels.items():
        differences = metrics.get_differences()
        rows = [
            (name.replace("_", " "), *_format_difference(name, difference))
            for name, difference in differences.items()
        ]
        print()
        print_table([(f"{label}, {metrics.row_count:,} rows", *DIFFERENCE_HEADINGS), *rows])
        loss_name = "rmse" if "rmse" in differences else "log_loss"
        for column, items in groupby(result.segments[label], lambda item: item.column):
            rows = [
                (
                    format_segment_value(item.value, item.is_other),
                    f"{item.metrics.row_count:,}",
                    *_format_difference(loss_name, loss),
                )
                for item in items
                if (loss := item.metrics.get_differences().get(loss_name))
            ]
            heading = f"{loss_name.replace('_', ' ')} by {column}"
            print()
            print_table([(heading, "rows", *DIFFERENCE_HEADINGS), *rows])


def _format_difference(name: str, paired: "PairedDifference") -> tuple[str, ...]:
    values = f"{paired.a:.6f}", f"{paired.b:.6f}", f"{paired.difference:+.6f}"
    if paired.interval is None:
        return *values, "-", "too few rows to tell"
    if paired.is_within_noise:
        verdict = "within the noise"
    elif name == "calibration":  # The interval does not tell which of the two is closer to 1.
        verdict = f"B predicts {'more' if paired.difference > 0 else 'less'}"
    else:
        is_b_better = (paired.difference > 0) == (name in RISING_METRIC_NAMES)
        verdict = f"{'B' if is_b_better else 'A'} is better"
    return *values, "{:+.6f} to {:+.6f}".format(*paired.interval), verdict


@app.command("importance")
def measure_importance(
    model_path: Annotated[str, typer.Argument(metavar="MODEL", help="The export.")],
    patterns: InputArgument,
    is_json: JsonOption = False,
    group: GroupOption = None,
    seed: Annotated[int, typer.Option(min=0, help="Selects the permutation of the rows.")] = 0,
    segments: SegmentsOption = None,
    streams: StreamsOption = None,
    lookups: LookupsOption = None,
    label_cutoff: CutoffOption = None,
    skips_filter: NoFilterOption = False,
    trust_code: TrustOption = False,
    quoting: QuotingOption = None,
    platform: PlatformOption = None,
) -> None:
    """Print the increase of an export's log loss when each field is permuted."""
    result = scatterfit.importance(
        model_path,
        patterns,
        group=group,
        seed=seed,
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
    print_table([("rows", f"{result.row_count:,}")])
    for label, head in result.labels.items():
        loss_name = "log loss" if head.rmse is None else "rmse"
        headings = ("kind", f"{loss_name} increase", "95% interval", "")
        print()
        print_table(
            [(f"{label}, {head.row_count:,} rows", *headings), *map(_format_field, head.fields)]
        )
        for column, items in groupby(result.segments[label], lambda item: item.column):
            rows = [
                (format_segment_value(item.value, item.is_other), *_format_field(field))
                for item in items
                for field in item.importance.fields[:SEGMENT_FIELD_COUNT]
            ]
            print()
            print_table([(f"by {column}", "field", *headings), *rows])


def _format_field(field: "FieldImportance") -> tuple[str, ...]:
    values = field.name, field.kind, f"{field.increase:+.6f}"
    if field.interval is None:
        return *values, "-", "too few rows to tell"
    verdict = "within the noise" if field.interval[0] <= 0 <= field.interval[1] else ""
    return *values, "{:+.6f} to {:+.6f}".format(*field.interval), verdict
