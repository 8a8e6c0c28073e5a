"""Assembles the report: one HTML page with no script and no external resource."""

import os
import time
from collections import Counter
from importlib.resources import files
from xml.etree.ElementTree import Element, tostring

import msgspec

from scatterfit.config.local_paths import expand_local_path
from scatterfit.core.labels import tabulate_labels
from scatterfit.core.output_paths import parse_output_url
from scatterfit.core.segments import tabulate_segments
from scatterfit.platforms.selection import PlatformSource
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.operations import operate_on_run
from scatterfit.service.outputs import translate_output_errors
from scatterfit.service.report import quality, timelines
from scatterfit.service.report.causes import itemize_bill
from scatterfit.service.report.claim_intervals import ClaimInterval, list_claim_intervals
from scatterfit.service.report.history import RunHistory, read_history
from scatterfit.service.report.markup import create_element, create_note, create_table
from scatterfit.service.report.steps import Cause, StepTotal, compute_step_table
from scatterfit.storage.interface import Location

MAX_EVENT_COUNT = 500
CONTENT_POLICY = "default-src 'none'; style-src 'unsafe-inline'"


def write_report(
    run_id: str, output_path: str | os.PathLike[str], *, platform: PlatformSource = None
) -> None:
    """Write the report of a run in any state to a file or an s3:// URL."""
    url = parse_output_url(output_path)

    async def write_page(connection: Connection, run: Run) -> None:
        page = render_page(await read_history(connection, run)).encode()
        with translate_output_errors(output_path):
            if url:
                await connection.client.put(Location(*url), page)
            else:
                expand_local_path(output_path).write_bytes(page)

    operate_on_run(run_id, platform, write_page)


def render_page(history: RunHistory) -> str:
    steps = compute_step_table(history.reports, prices=history.prices)
    claim_intervals = list_claim_intervals(history)
    head = create_element(
        "head",
        create_element("meta", charset="utf-8"),
        create_element("meta", http_equiv="Content-Security-Policy", content=CONTENT_POLICY),
        create_element("meta", name="viewport", content="width=device-width, initial-scale=1"),
        create_element("title", f"{history.status.run_id}: scatterfit report"),
        create_element("style", files(__package__).joinpath("page.css").read_text("utf-8")),
    )
    workers = timelines.draw_worker_timeline(history, claim_intervals)
    body = create_element(
        "body",
        *_create_summary(history, claim_intervals),
        *_create_quality(history),
        *_create_segments(history),
        _create_section("Bill by cause", *_create_bill(history, steps)),
        _create_section("Steps", *_create_steps(history, steps)),
        _create_section("Workers", *workers, _create_events(history, claim_intervals)),
        _create_section("Job", _create_details("All settings", _create_settings(history))),
    )
    root = create_element("html", head, body, lang="en")
    return f"<!DOCTYPE html>\n{tostring(root, encoding='unicode', method='html')}\n"


def _create_section(title: str, *content: Element) -> Element:
    return create_element("section", create_element("h2", title), *content)


def _create_details(title: str, *content: Element) -> Element:
    return create_element("details", create_element("summary", title), *content)


def _create_summary(history: RunHistory, claim_intervals: list[ClaimInterval]) -> list[Element]:
    status = history.status
    fleet = history.controls[-1].list_fleets()[-1]
    kinds = Counter(interval.claim.kind for interval in claim_intervals)
    metrics = msgspec.structs.asdict(status.metrics) if status.metrics else {}
    figures = {
        "version": f"{status.version} of {status.round_count}",
        "rows": f"{status.row_count:,}",
        **({"skipped rows": f"{status.skipped_row_count:,}"} if status.skipped_row_count else {}),
        "time": f"{status.wall_seconds or 0:,.1f} s",
        "bill": f"${status.cost_usd.total:.4f}" if status.cost_usd else "unknown",
        **{name.replace("_", " "): f"{x:.4f}" for name, x in metrics.items() if x is not None},
        f"{fleet.memory_mb:,} MB workers": f"{fleet.worker_count:,}",
        "invocations": f"{history.usage.invocation_count:,}",
        "exit reports": f"{len(history.reports):,}",
        "deaths": f"{sum(bool(interval.failure) for interval in claim_intervals):,}",
        "takeovers": f"{kinds['takeover']:,}",
        "handovers": f"{kinds['handover']:,}",
    }
    cards = (
        create_element("div", create_element("dt", name), create_element("dd", value))
        for name, value in figures.items()
    )
    state = create_element("span", status.state, class_=f"state {status.state}")
    submit_time = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(history.submit_time))
    notes = [
        f"Submitted at {submit_time} UTC.",
        f"The job's date is {status.date}." if status.date else None,
        f"It continues from run {status.warm_start_run}." if status.warm_start_run else None,
        f"The model was {status.promotion.format_outcome()}." if status.promotion else None,
    ]
    return [
        create_element("h1", str(status.run_id), state),
        create_note(" ".join(filter(None, notes))),
        *([create_element("pre", status.reason, class_="reason")] if status.reason else []),
        create_element("dl", *cards),
    ]


def _create_quality(history: RunHistory) -> list[Element]:
    """Return the charts of each label, after a table if there are several."""
    header, *rows = tabulate_labels(history.status.labels) or [[]]
    elements = [_create_section("Labels", create_table(header, rows))] if rows else []
    for index, suffix in enumerate([f" of {row[0]}" for row in rows] or [""]):
        loss = _create_section(f"Loss{suffix}", *quality.draw_loss_curve(history, index))
        diagram = quality.draw_reliability_diagram(history, index)
        calibration = _create_section(f"Calibration{suffix}", *diagram)
        elements.append(create_element("div", loss, calibration, class_="columns"))
    return elements


def _create_segments(history: RunHistory) -> list[Element]:
    tables = tabulate_segments(history.status.segment_metrics)
    elements = [create_table(header, rows) for header, *rows in tables]
    note = create_note("Holdout metrics for the most frequent values of each column.")
    return [_create_section("Segments", *elements, note)] if tables else []


def _create_bar(fraction: float, cause: str) -> Element:
    style = cause.name.lower() if isinstance(cause, Cause) else "other"
    return create_element("div", class_=f"bar {style}", style=f"width:{max(0, fraction):.1%}")


def _create_bill(history: RunHistory, steps: list[StepTotal]) -> list[Element]:
    items = itemize_bill(history, steps)
    total = sum(items.values())
    largest = max(items.values())
    rows: list[list[Element | str]] = [
        [cause, f"{usd:.6f}", f"{usd / total:.1%}", _create_bar(usd / largest, cause)]
        for cause, usd in sorted(items.items(), key=lambda item: -item[1])
        # An emulator reports a total of 0 for a run that was copied from another store.
        if min(abs(usd), total) > 1e-12
    ]
    rows.append(["Total", f"{total:.6f}", "", ""])
    source = (
        "Function time was metered by the emulator."
        if history.is_metered
        else "Process start-up, and invocations that are running or were killed, are missing."
    )
    note = create_note(f"Computed at AWS us-east-1 list prices. {source}")
    return [create_table(["Cause", "USD", "Share", ""], rows), note]


def _create_steps(history: RunHistory, steps: list[StepTotal]) -> list[Element]:
    if not steps:
        return [create_note("Workers report their steps when they exit, and none has so far.")]
    content = []
    if rounds := timelines.sort_rounds_by_duration(history):
        seconds, index = rounds[(len(rounds) - 1) // 2]
        content.append(create_element("h3", f"The median round: round {index}, {seconds:.2f} s"))
        content += timelines.draw_round_timeline(history, index)
        seconds, index = rounds[-1]
        title = f"The slowest round: round {index}, {seconds:.2f} s"
        content.append(_create_details(title, *timelines.draw_round_timeline(history, index)))
    worker_count = len({report.worker_index for report in history.reports})
    longest = max(step.seconds for step in steps)
    rows: list[list[Element | str]] = [
        [
            step.activity,
            f"{step.seconds / worker_count:,.3f}",
            f"{step.get_count:,.0f}",
            f"{step.put_count:,.0f}",
            f"{step.cost_usd:.6f}",
            _create_bar(step.seconds / longest, step.cause),
        ]
        for step in steps
    ]
    table = create_table(["Step", "Seconds per worker", "GET", "PUT", "Function USD", ""], rows)
    return [*content, create_element("h3", "All rounds"), table]


def _create_events(history: RunHistory, claim_intervals: list[ClaimInterval]) -> Element:
    events = [(control.time, f"{control.state}: {control.reason}") for control in history.controls]
    for claim, start_time, end_time, failure in claim_intervals:
        if claim.kind != "launch":
            events.append((start_time, f"worker {claim.worker_index}: {claim.kind}"))
        if failure:
            events.append((end_time, f"worker {claim.worker_index} died ({failure})"))
    rows = [(text, f"{when - history.submit_time:.2f}") for when, text in sorted(events)]
    shown = f", the last {MAX_EVENT_COUNT} shown" if len(rows) > MAX_EVENT_COUNT else ""
    table = create_table(["Event", "Seconds"], rows[-MAX_EVENT_COUNT:])
    return _create_details(f"Events ({len(rows):,}{shown})", table)


def _create_settings(history: RunHistory) -> Element:
    return create_element("pre", msgspec.json.format(msgspec.json.encode(history.job).decode()))
