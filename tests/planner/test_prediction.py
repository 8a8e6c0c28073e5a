import numpy as np
import pytest

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import load_job
from scatterfit.config.platform import FunctionConfig, PlatformConfig, StoreConfig
from scatterfit.core.grid import create_grid
from scatterfit.core.rows import RowBatch
from scatterfit.data.inspection.files import inspect_files
from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.models.factory import create_model
from scatterfit.models.interface.family import load_family
from scatterfit.models.serving.serving_input import iterate_input_batches
from scatterfit.planner.environment import Environment
from scatterfit.planner.inputs import profile_inputs
from scatterfit.planner.sizes import estimate_payloads
from scatterfit.platforms.selection import describe_environment
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload
from tests.planner.datasets import describe_logs, describe_parquet, plan_logs

LOGS = describe_logs(40_000_000)
TABLES = {
    "model": {"parameter_count": 5_000_000},
    "training": {"shard_count": 8, "round_count": 6},
    "workers": {"count": 8, "memory_mb": 3008},
}


@pytest.mark.parametrize("rate", [1e6, 10e6, 78e6])
def test_time_is_at_least_the_download_of_the_rows(rate):
    plan = plan_logs(LOGS, Environment(EmulatorConfig(worker_bytes_per_second=rate)), **TABLES)
    download_seconds = sum(file.size for file in LOGS.files) / 8 / rate
    assert download_seconds < plan.wall_seconds < 1.3 * download_seconds + 10


@pytest.mark.parametrize(
    "setting", [{"cold_start_seconds": 5}, {"reads_per_second": 2}, {"concurrency_quota": 2}]
)
def test_slower_emulator_setting_lengthens_the_run(setting):
    plan = plan_logs(LOGS, Environment(EmulatorConfig(**setting)), **TABLES)
    assert plan.wall_seconds > plan_logs(LOGS, **TABLES).wall_seconds + 4


def test_few_local_cores_lengthen_the_run_and_are_noted():
    few, many = (plan_logs(LOGS, Environment(core_count=count), **TABLES) for count in (2, 64))
    assert few.wall_seconds > 1.5 * many.wall_seconds
    assert "2 cores" in few.notes[0]
    assert not many.notes


def test_short_lifetime_adds_invocations_and_cost():
    workers = TABLES["workers"] | {"lifetime_seconds": 15}
    short = plan_logs(LOGS, **TABLES | {"workers": workers})
    long = plan_logs(LOGS, **TABLES)
    assert short.invocation_count > long.invocation_count == 8
    assert short.cost_usd.functions > long.cost_usd.functions


def test_every_shard_decodes_one_compressed_file_from_its_start():
    one, many = (plan_logs(describe_logs(40_000_000, count, True), **TABLES) for count in (1, 64))
    assert one.step_seconds["train"] > 5 * many.step_seconds["train"]


def test_row_groups_that_exceed_a_span_are_downloaded_repeatedly():
    tables = TABLES | {"training": {"shard_count": 8, "round_count": 60, "schedule": "equal"}}
    environment = Environment(EmulatorConfig(worker_bytes_per_second=1e6))
    small, large = (
        plan_logs(describe_parquet(4_000_000, size), environment, **tables)
        for size in (1000, 125_000)
    )
    download_seconds = 60 * 10e6 / 1e6
    assert small.wall_seconds < download_seconds < large.wall_seconds


def test_slices_that_exceed_the_memory_budget_are_downloaded_in_every_round():
    tables = TABLES | {"model": {"parameter_count": 40_000_000}}
    lean, ample = (
        plan_logs(LOGS, **tables | {"workers": {"count": 2, "memory_mb": memory_mb}})
        for memory_mb in (1024, 4096)
    )
    download_seconds = 6 * 7 * 40_000_000 / 2 / 78e6
    assert lean.step_seconds["wait for memory"] > 0.8 * download_seconds
    assert "wait for memory" not in ample.step_seconds


def test_only_a_local_emulator_shares_the_cores():
    config = EmulatorConfig(latency="none")

    def describe_platform(endpoint):
        store = StoreConfig(buckets=("a",), endpoint=endpoint)
        function = FunctionConfig(endpoint=endpoint)
        platform = PlatformConfig(store=store, function=function, is_emulated=bool(endpoint))
        return describe_environment(platform, config)

    assert describe_environment(None, config).core_count >= 1
    assert describe_platform("http://127.0.0.1:1").core_count >= 1
    assert describe_platform("http://emulator.invalid:1").core_count is None
    aws = describe_platform(None)
    assert (aws.core_count, aws.config.latency, aws.config.bucket_count) == (None, "standard", 1)


@pytest.mark.parametrize(
    ("model_type", "encoding", "exponent"),
    [
        ("fm", "quantized", 0.9),
        ("fm", "quantized", 1.4),
        ("fm", "float32", 1.1),
        ("linear", "quantized", 1.1),
    ],
)
def test_payload_sizes_match_the_encodings(tmp_path, monkeypatch, model_type, encoding, exponent):
    """If this fails after a change of a merge rule or an encoding, update the family's profile."""
    row_count = 40_000
    shard_count = 2
    path = tmp_path / "train.tsv"
    monkeypatch.setattr("scatterfit.data.inspection.files.SKEW_ROW_COUNT", 5000)
    path.write_bytes(generate_text(Workload(skew=exponent), 0, row_count, row_count))
    job = load_job(
        {
            "data": {"train": path},
            "model": {"type": model_type, "parameter_count": 4_000_000},
            "training": {"shard_count": shard_count, "round_count": 1, "encoding": encoding},
        }
    )
    storage = LocalStorage()
    grid = create_grid(shard_count)
    dataset, _ = inspect_files(list_local_files(str(path)), job.data, storage, order_seed=0)
    job = resolve_computation(job, dataset)
    inputs = profile_inputs(Inputs(dataset, None))
    profile = load_family(job.model).profile_model(job.model, job.training, dataset.summary)
    payloads = estimate_payloads(profile, inputs, grid, 1)

    batches = list(iterate_input_batches(path, job.data))
    labels, hashes = (
        np.concatenate([getattr(b, name) for b in batches]) for name in ("labels", "hashes")
    )
    model = create_model(job.model, job.training, dataset.summary, grid)
    batch = RowBatch(labels[: row_count // 2], hashes[: row_count // 2])
    contribution = model.create_replica().train_shard([batch], 0, [])
    state, delta = model.merge_slice(0, None, contribution.sections[:1], [contribution.statistics])
    slice_size = len(state.parameters) + len(state.optimizer_state) + len(delta)
    assert payloads.contribution_bytes == pytest.approx(
        sum(map(len, contribution.sections)), rel=0.3
    )
    assert payloads.version_bytes == pytest.approx(shard_count * slice_size, rel=0.15)
