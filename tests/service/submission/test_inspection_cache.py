"""Commands on an unchanged input share one inspection, which never changes their results."""

import os
from pathlib import Path

import pytest

import scatterfit
from scatterfit.service.submission import inputs, inspection_cache
from tests.models.test_default_quality import NAMES, generate_rows


@pytest.fixture
def calls(monkeypatch):
    calls = []
    inspect_selection = inputs._inspect_selection

    def record_call(*arguments):
        calls.append(arguments)
        return inspect_selection(*arguments)

    monkeypatch.setenv("SCATTERFIT_CACHE", "cache")
    monkeypatch.setattr(inputs, "_inspect_selection", record_call)
    return calls


def write_job(seed=0):
    generate_rows(2000, 10, seed, 0.06).astype(int).assign(region=1).to_csv("train", index=False)
    return {"data": {"train": "train", "categorical": [*NAMES, "region"]}}


def compute_digest(job):
    return scatterfit.train_reference(job).model_digest


@pytest.mark.parametrize("workload", ["Workload", "RetailWorkload", "StreamWorkload"])
def test_reused_inspection_gives_the_same_model(workload, calls, monkeypatch):
    options = {} if workload == "Workload" else {"day_count": 1}
    path = scatterfit.generate_logs(".", 25_000, workload=getattr(scatterfit, workload)(**options))
    overrides = {"data.label_cutoff": "2030-01-01"} if workload == "StreamWorkload" else {}
    job = scatterfit.load_job(path, overrides=overrides)
    scatterfit.plan(job)
    digest = compute_digest(job)
    assert len(calls) == 1
    monkeypatch.setenv("SCATTERFIT_CACHE", "")
    assert compute_digest(job) == digest
    assert len(calls) == 2


def test_rewritten_file_with_the_same_size_and_time_is_inspected_again(calls):
    digest = compute_digest(write_job())
    status = Path("train").stat()
    job = write_job(seed=1)
    os.utime("train", ns=(status.st_atime_ns, status.st_mtime_ns))
    assert Path("train").stat().st_size == status.st_size
    assert compute_digest(job) != digest
    assert len(calls) == 2


def test_only_the_tables_that_inspection_reads_matter(calls, caplog):
    job = write_job()
    scatterfit.plan(job)
    scatterfit.plan(job | {"workers": {"memory_mb": 2048}, "limits": {"max_cost_usd": 1}})
    assert len(calls) == 1
    assert caplog.text.count("note: constant in all 2,000 training rows") == 2
    scatterfit.plan(job | {"training": {"seed": 1}})
    scatterfit.plan(job | {"model": {"type": "linear"}})
    scatterfit.plan({"data": job["data"] | {"categorical": NAMES}})
    assert len(calls) == 4


def test_damaged_or_unwritable_cache_is_ignored(calls, monkeypatch):
    job = write_job()
    digest = compute_digest(job)
    (path,) = Path("cache").iterdir()
    path.write_bytes(path.read_bytes()[:-1] + b"\xff")
    assert compute_digest(job) == digest
    monkeypatch.setenv("SCATTERFIT_CACHE", "train/cache")
    assert compute_digest(job) == digest
    assert len(calls) == 3


def test_frames_are_not_cached_and_old_entries_are_deleted(calls, monkeypatch):
    monkeypatch.setattr(inspection_cache, "MAX_ENTRY_COUNT", 2)
    scatterfit.plan({"data": {"train": generate_rows(2000, 10, 0, 0.06), "categorical": NAMES}})
    assert not Path("cache").exists()
    for seed in range(3):
        scatterfit.plan(write_job(seed))
    assert len(list(Path("cache").iterdir())) == 2
