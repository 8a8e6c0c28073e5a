"""The attribution of seconds and dollars, and the page."""

import dataclasses
import re

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from scatterfit.config.job import load_job
from scatterfit.core.billing import AWS_PRICES, RequestCounts, Usage, compute_cost, sum_usage
from scatterfit.core.rows import RowBatch
from scatterfit.data.batches import select_rows
from scatterfit.models.evaluation.metrics import compute_reliability, evaluate_logits
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.control import Control, Fleet
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.reports import InvocationReport, Span
from scatterfit.service.report.causes import UNREPORTED, itemize_bill
from scatterfit.service.report.claim_intervals import list_claim_intervals
from scatterfit.service.report.history import RunHistory
from scatterfit.service.report.page import render_page
from scatterfit.service.report.steps import Cause, compute_step_table, format_step_table
from scatterfit.service.report.timelines import sort_rounds_by_duration
from scatterfit.service.status import RunResult, add_bill
from tests.jobs import run_command, run_json_command, write_job

ACTIVITIES = ["compute contribution", "write contribution", "read for slice", "read deltas"]
ROUND_COUNT = 12
DURATION_SECONDS = 2.0 + ROUND_COUNT * len(ACTIVITIES)


def create_span(round_index, activity, start, end, downloaded_bytes=0):
    return Span(round_index, activity, start, end, 2, 1, downloaded_bytes, 0)


def create_report(name, worker_index, spans, seconds=DURATION_SECONDS, start_time=1.0):
    return InvocationReport(
        invocation_id=name,
        worker_index=worker_index,
        start_time=start_time,
        duration_seconds=seconds,
        exit_reason="the run is complete",
        error=None,
        usage=Usage(RequestCounts(48, 900, 1), 10**7, 0, 1, 3 * seconds),
        input_bytes=0,
        peak_memory_mb=100,
        spans=spans,
    )


def create_claim(name, worker_index, attempt, kind, time):
    fields = {"invocation_id": name, "worker_index": worker_index, "attempt": attempt}
    return 0, Claim(**fields, kind=kind, time=time, round_index=1, round_attempt_count=1)


def create_history(worker_count, state="succeeded", reason=None):
    """Every 20th worker, from 1 on, is killed, taken over by its neighbor and replaced."""
    spans = [
        create_span(1 + index // 4, ACTIVITIES[index % 4], 2.0 + index, 3.0 + index, 10**7)
        for index in range(ROUND_COUNT * len(ACTIVITIES))
    ]
    claims = [create_claim(f"{index}", index, 0, "launch", 1.5) for index in range(worker_count)]
    reports = [create_report(f"{index}", index, spans) for index in range(worker_count)]
    for index in range(1, worker_count, 20):
        time = 5.0 + index % 37
        claims.append(create_claim(f"{index - 1}", index, 1, "takeover", time))
        claims.append(create_claim(f"new-{index}", index, 2, "replacement", time + 4))
        reports[index] = create_report(f"new-{index}", index, [], 49 - time, time + 2)
    usage = sum_usage([report.usage for report in reports])
    usage = replace(usage, gb_seconds=1.05 * usage.gb_seconds, invocation_count=len(claims))
    job = load_job({"data": {"train": "/logs/<img src=x>"}})
    status = RunResult(
        run_id="run",
        state=state,
        reason=reason,
        version=ROUND_COUNT,
        round_count=ROUND_COUNT,
        row_count=100,
        positive_count=10,
        progressive_losses=tuple(0.4 + 0.1 / (1 + index) for index in range(ROUND_COUNT)),
        wall_seconds=DURATION_SECONDS + 1,
        exit_status=0,
    )
    launch = {"launch_epoch": 0, "launch_time": 0.0, "launched_count": worker_count}
    launch |= {"fleet": Fleet(worker_count, 3072, 900), "limits": job.limits}
    return RunHistory(
        job=job,
        submit_time=0.0,
        status=add_bill(status, usage, AWS_PRICES),
        prices=AWS_PRICES,
        usage=usage,
        is_metered=True,
        controls=[Control(epoch=0, author="", time=0.0, state="running", reason="", **launch)],
        manifests=[
            Manifest(run_id="run", round_index=index, parent_digest="", commit_time=3.0 + 4 * index)
            for index in range(ROUND_COUNT + 1)
        ],
        claims=claims,
        reports=reports,
    )


MILLISECONDS = st.integers(0, 6000)


@given(st.lists(st.tuples(st.sampled_from([*ACTIVITIES, "new"]), MILLISECONDS, MILLISECONDS)))
def test_each_second_is_counted_once(items):
    spans = [create_span(1, name, a / 1000, (a + b) / 1000, 10**8) for name, a, b in items]
    table = compute_step_table([create_report("a", 0, spans, seconds=10.0)])
    assert sum(step.seconds for step in table) == pytest.approx(10)
    assert all(step.download_seconds <= step.seconds + 1e-9 for step in table)


def test_compute_outranks_a_concurrent_wait():
    spans = [create_span(1, "read for slice", 1.0, 5.0), create_span(1, "compute slice", 2.0, 3.0)]
    table = compute_step_table([create_report("a", 0, spans, seconds=6.0)], round_index=1)
    assert [(step.cause, step.seconds) for step in table] == [
        (Cause.IDLE, 3),
        (Cause.COMPUTE, 1),
        (Cause.OTHER, 1),
    ]
    assert re.search(r"read for slice +Idle at barriers +3.000", format_step_table(table, 1))


def test_causes_add_up_to_the_bill():
    history = create_history(30)
    items = itemize_bill(history, compute_step_table(history.reports))
    assert sum(items.values()) == pytest.approx(compute_cost(history.usage).total)
    assert min(items.values()) >= 0
    assert items[UNREPORTED] > 0


def test_round_next_to_a_lost_manifest_has_no_duration():
    history = create_history(2)
    del history.manifests[2]
    round_indices = [index for _, index in sort_rounds_by_duration(history)]
    assert round_indices == [1, *range(4, ROUND_COUNT + 1)]
    assert f"The slowest round: round {ROUND_COUNT}, 4.00 s" in render_page(history)


def test_running_workers_are_not_deaths():
    history = dataclasses.replace(create_history(30, "running"), reports=[])
    assert [t.claim.invocation_id for t in list_claim_intervals(history) if t.failure] == [
        "1",
        "21",
    ]
    assert "Workers report their steps when they exit" in render_page(history)
    stalled = dataclasses.replace(history, status=replace(history.status, state="stalled"))
    assert sum(bool(interval.failure) for interval in list_claim_intervals(stalled)) == 32


def test_run_without_workers_or_commits_has_a_page():
    history = create_history(1, "running")
    status = replace(history.status, progressive_losses=(), version=0, wall_seconds=0.0)
    empty = {"reports": [], "claims": [], "manifests": [], "usage": Usage(), "status": status}
    assert "No worker has started" in render_page(dataclasses.replace(history, **empty))


def test_page_of_1000_workers_shows_all_deaths_and_escapes_text():
    page = render_page(create_history(1000, "stalled", "</pre><script>alert(1)</script>"))
    assert len(re.findall(r'<circle [^>]*class="death"', page)) == 50
    assert "&lt;script&gt;alert(1)" in page
    assert not re.search(r"<script|<img|<link|https?://|url\(", page)


def test_reliability_bins_are_deciles_for_any_split():
    generator = np.random.default_rng(0)
    logits = np.sort(generator.normal(-2, 1, 20_000)).astype(np.float32)
    probabilities = 1 / (1 + np.exp(-logits))
    labels = (generator.random(len(logits)) < probabilities).astype(np.float32)
    batch = RowBatch(labels, np.empty((len(labels), 0), np.uint32))
    bins = compute_reliability([evaluate_logits([(logits, batch)])])
    selections = [np.arange(start, len(labels), 3) for start in range(3)]
    parts = [evaluate_logits([(logits[rows], select_rows(batch, rows))]) for rows in selections]
    assert compute_reliability(parts) == bins
    assert sum(part.positive_count for part in bins) == labels.sum()
    expected = probabilities.reshape(10, -1).mean(axis=1)
    assert [part.mean_prediction for part in bins] == pytest.approx(expected, rel=0.01)
    assert compute_reliability([evaluate_logits([])]) == ()


def test_command_reports_a_real_run(tmp_path):
    result = run_json_command(tmp_path, "train", write_job(tmp_path, workers={"count": 2}))
    printed_path = run_command(tmp_path, "report", result["run_id"]).stdout.strip()
    page = (tmp_path / printed_path).read_text()
    assert f"<td>Total</td><td>{result['cost_usd']['total']:.6f}</td>" in page
    assert page.count(" rows: predicted ") == 10
    assert "compute contribution" in page
    assert "reliability" not in result["metrics"]
    arguments = "report", result["run_id"], "--output", "missing/report.html"
    assert "missing/report.html" in run_command(tmp_path, *arguments, exit_status=2).stderr
