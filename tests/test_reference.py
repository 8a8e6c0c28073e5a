import os
import signal
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest

from scatterfit import reference, train_reference
from scatterfit.config.data import DataConfig
from scatterfit.config.model import ModelConfig, TrainingConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import InputSummary
from scatterfit.core.statistics import sum_statistics
from scatterfit.core.subprocesses import start_module
from scatterfit.data.batches import concatenate_batches
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.models.factory import create_model
from scatterfit.models.interface.composite import apply_intercept
from scatterfit.models.interface.defaults import resolve_model
from scatterfit.models.serving.export import describe_model, export_model, load_model
from scatterfit.models.serving.serving_input import iterate_input_batches
from scatterfit.reference import choose_thread_count, run_reference
from scatterfit.reference_tasks import TaskRunner
from tests.models.helpers import create_base, train_rounds

DATA = DataConfig(train="logs.tsv")


def prepare_job(directory, row_count, shard_count, seed=0):
    """Return the labels and the arguments of `run_reference`. All rows have the same length."""
    random = np.random.default_rng(seed)
    keys = random.integers(0, 4, (row_count, 39))
    labels = (random.random(row_count) < 0.1 + 0.7 * (keys[:, 20] == 0)).astype(int)
    np.savetxt(directory / "logs.tsv", np.column_stack([labels, keys]), "%d", "\t")
    storage = LocalStorage()
    dataset, _ = inspect_files(list_local_files(str(directory / "logs.tsv")), DATA, storage)
    training = TrainingConfig(shard_count=shard_count, round_count=4, schedule="equal")
    configs = resolve_model(ModelConfig(), training, dataset.summary)
    return labels, (*configs, dataset.summary, dataset, None, storage)


@pytest.mark.parametrize("shard_count", [1, 3, 50])
def test_reference_matches_a_plain_loop_for_any_thread_count(tmp_path, shard_count):
    _, arguments = prepare_job(tmp_path, 600, shard_count)
    grid = create_grid(shard_count)
    batch = concatenate_batches(list(iterate_input_batches([tmp_path / "logs.tsv"], DATA)))
    replica, _, history = train_rounds(create_model(*arguments[:3], grid), grid, batch, 4)
    for thread_count in (1, 3):
        result = run_reference(*arguments, thread_count=thread_count)
        digest = apply_intercept(replica, result.intercept).compute_digest()
        assert (result.model_digest, result.history) == (digest, history)


@pytest.mark.parametrize("is_warm", [False, True])
def test_large_table_gives_the_same_model_without_a_replica(tmp_path, monkeypatch, is_warm):
    _, arguments = prepare_job(tmp_path, 600, 3)
    grid = create_grid(3)
    batch = concatenate_batches(list(iterate_input_batches([tmp_path / "logs.tsv"], DATA)))
    _, states, _ = train_rounds(create_model(*arguments[:3], grid), grid, batch, 2)
    base = create_base(states) if is_warm else None

    def run_and_predict(name):
        result = run_reference(*arguments, thread_count=2, base=base)
        export_model(tmp_path / name, result.replica, describe_model(*arguments[:3], DATA, {}))
        predictions = load_model(tmp_path / name).predict(tmp_path / "logs.tsv")
        return result.model_digest, result.history, result.intercept, predictions.tolist()

    expected = run_and_predict("replica")
    monkeypatch.setattr("scatterfit.models.serving.export.MAX_UNSHARDED_PARAMETER_COUNT", 0)
    monkeypatch.setattr(TableModel, "create_replica", None)
    assert run_and_predict("slices") == expected


def use_processes(monkeypatch):
    """Return a list that gets each child process. The parent can no longer train."""
    monkeypatch.setattr(reference, "get_core_count", lambda: 3)
    monkeypatch.setattr(reference, "read_memory_limit", lambda: 64 << 30)
    monkeypatch.setattr(reference, "MIN_PROCESS_ROW_COUNT", 0)
    monkeypatch.setattr(reference, "MIN_PROCESS_TASK_COUNT", 0)
    monkeypatch.setattr(TaskRunner, "train_shard", None)
    processes = []

    def start_recorded(*arguments):
        processes.append(start_module(*arguments))
        return processes[-1]

    monkeypatch.setattr("scatterfit.core.remote_objects.start_module", start_recorded)
    return processes


def test_processes_give_the_result_of_threads_on_two_levels(tmp_path, monkeypatch):
    _, arguments = prepare_job(tmp_path, 3000, 50)
    expected = run_reference(*arguments, thread_count=1)
    processes = use_processes(monkeypatch)
    actual = run_reference(*arguments)
    assert replace(actual, replica=None) == replace(expected, replica=None)
    assert [process.returncode is not None for process in processes] == [True] * 3


def test_processes_give_the_result_of_threads_on_event_streams(tmp_path, monkeypatch):
    options = [tmp_path / "logs", "--workload", "streams", "--row-count", "30000"]
    subprocess.run([sys.executable, "-m", "scatterfit", "generate", *options], check=True)
    path = tmp_path / "logs" / "job.toml"
    settings = "shard_count = 4\nround_count = 5\ntune = false\nnegative_sampling_rate = 0.5"
    path.write_text(f"{path.read_text()}\n[training]\n{settings}\n")
    expected = train_reference(path)
    processes = use_processes(monkeypatch)
    actual = train_reference(path)
    assert len(processes) == 3
    for name in ("model_digest", "metrics", "labels", "row_count", "trained_row_count"):
        assert getattr(actual, name) == getattr(expected, name)


def test_error_in_a_process_is_raised_and_ends_all_processes(tmp_path, monkeypatch):
    _, arguments = prepare_job(tmp_path, 600, 4)
    processes = use_processes(monkeypatch)
    (tmp_path / "logs.tsv").unlink()
    with pytest.raises(InvalidInputError, match=r"logs\.tsv"):
        run_reference(*arguments)
    assert [process.returncode is not None for process in processes] == [True] * 3


def test_killed_process_fails_the_run(tmp_path, monkeypatch):
    _, arguments = prepare_job(tmp_path, 600, 4)
    processes = use_processes(monkeypatch)
    with pytest.raises(ChildProcessError, match="ended with status -9"):
        run_reference(*arguments, on_round=lambda *_: processes[1].kill())


@pytest.mark.parametrize(
    ("limit", "is_resident", "expected"),
    [(8 << 30, False, 6), (8 << 30, True, 4), (2 << 30, False, 0), ("max", False, 16)],
)
def test_processes_fit_into_half_of_a_containers_memory(
    tmp_path, monkeypatch, limit, is_resident, expected
):
    (tmp_path / "memory.max").write_text(f"{limit}\n")
    monkeypatch.setattr("scatterfit.core.memory.CGROUP_LIMIT_PATHS", [tmp_path / "memory.max"])
    monkeypatch.setattr(os, "sysconf", {"SC_PHYS_PAGES": 2**24, "SC_PAGE_SIZE": 4096}.get)
    monkeypatch.setattr(reference, "get_core_count", lambda: 16)
    summary = InputSummary(24, numeric_count=0, row_count=2_000_000, positive_rate=0.02)
    training = TrainingConfig(shard_count=16, round_count=4)
    configs = resolve_model(ModelConfig(parameter_count=10**6), training, summary)
    assert reference.choose_process_count(*configs, summary, is_resident) == expected


def test_interrupt_stops_the_rounds(tmp_path):
    prepare_job(tmp_path, 5000, 8)
    (tmp_path / "job.toml").write_text(
        '[data]\ntrain = "logs.tsv"\nnumeric_field_count = 13\ncategorical_field_count = 26\n'
        "[training]\ntune = false\nshard_count = 8\nround_count = 500\n"
    )
    with subprocess.Popen(
        [sys.executable, "-m", "scatterfit", "reference", tmp_path / "job.toml"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        next(line for line in process.stdout if line.startswith("round 2/"))
        process.send_signal(signal.SIGINT)
        output = process.stdout.read()
    assert process.returncode == 130
    assert "round 500/" not in output


def test_fewer_rows_than_shards_are_counted_once(tmp_path):
    labels, arguments = prepare_job(tmp_path, 3, 8)
    totals = sum_statistics(run_reference(*arguments).history)
    assert (totals.row_count, totals.positive_count) == (3, labels.sum())


def test_exported_predictions_reproduce_the_metrics(tmp_path):
    _, arguments = prepare_job(tmp_path, 8000, 2)
    (tmp_path / "holdout").mkdir()
    labels, holdout_arguments = prepare_job(tmp_path / "holdout", 2000, 2, seed=1)
    result = run_reference(*arguments[:4], holdout_arguments[3], arguments[5])
    export_model(tmp_path / "model", result.replica, describe_model(*arguments[:3], DATA, {}))
    predictions = load_model(tmp_path / "model").predict(tmp_path / "holdout" / "logs.tsv")
    log_loss = -np.log(np.where(labels, predictions, 1 - predictions)).mean()
    assert result.metrics.log_loss == pytest.approx(log_loss)
    assert result.metrics.normalized_entropy < 0.9


@pytest.mark.parametrize(("row_count", "expected"), [(60_000, 1), (10**9, 2)])
def test_small_blocks_run_on_one_thread(monkeypatch, row_count, expected):
    monkeypatch.setattr("scatterfit.reference.get_core_count", lambda: 2)
    training = TrainingConfig(shard_count=300, round_count=12)
    assert choose_thread_count(ModelConfig(parameter_count=10**6), training, row_count) == expected
