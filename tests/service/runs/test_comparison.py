"""The gate's comparison across changes of features, model and release, on the emulator."""

import asyncio
import datetime
import gzip
import sys

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv, parquet
from sklearn.metrics import log_loss

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import DamagedVersionError, InvalidJobError, ModelError
from scatterfit.models.embeddings.table_model import TableModel
from scatterfit.nightly.gate import Comparison
from scatterfit.nightly.promotion import promote_run
from scatterfit.protocol import spec
from scatterfit.protocol.inputs import StoreFileSource
from scatterfit.protocol.model_copies import open_model
from scatterfit.protocol.topology import Step, Task
from scatterfit.service.connection import Connection
from scatterfit.service.runs import scoring
from scatterfit.service.runs.comparison import compare_runs
from tests.jobs import INSTANT_EMULATOR
from tests.released.archive import EXPECTED, open_released_store
from tests.service.damage import damage_object, list_locations

NEXT_DATE = datetime.date.fromisoformat(EXPECTED["next_night"]["date"])


def create_rows(seed, row_count):
    random = np.random.default_rng(seed)
    strong, weak, noise = random.integers(0, 4, (3, row_count))
    logits = 0.9 * strong + 0.6 * weak - 3.5
    labels = random.random(row_count) < 1 / (1 + np.exp(-logits))
    return pa.table({"label": labels.astype(int), "strong": strong, "weak": weak, "noise": noise})


@pytest.fixture(scope="module")
def platform(tmp_path_factory):
    directory = tmp_path_factory.mktemp("emulator")
    with open_local_emulator(directory, EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        yield platform


@pytest.fixture
def train_night(tmp_path, platform):
    """Train on the given columns. Each test has its own registry."""
    csv.write_csv(create_rows(0, 20_000), tmp_path / "train.csv")
    holdout = create_rows(1, 4000)
    csv.write_csv(holdout, tmp_path / "holdout.csv")
    (tmp_path / "holdout.csv.gz").write_bytes(
        gzip.compress((tmp_path / "holdout.csv").read_bytes())
    )
    parquet.write_table(holdout, tmp_path / "holdout.parquet")
    csv.write_csv(holdout.drop_columns("noise"), tmp_path / "narrow.csv")

    def train(columns, holdout="holdout.csv", model=None, data=None, **registry):
        job = {
            "name": tmp_path.name,
            "data": {
                "train": tmp_path / "train.csv",
                "holdout": tmp_path / holdout,
                "categorical": columns,
                **(data or {}),
            },
            "model": model or {"parameter_count": 40_000},
            "training": {"shard_count": 1, "round_count": 2},
            "registry": {"warm_start": False, **registry},
        }
        return scatterfit.train(job, platform=platform)

    return train


@pytest.mark.parametrize("holdout", ["holdout.csv", "holdout.csv.gz", "holdout.parquet"])
def test_incumbent_is_scored_with_its_own_features_and_model(train_night, holdout):
    incumbent = train_night(["weak", "strong"], holdout)
    assert incumbent.promotion.is_promoted
    model = {"type": "linear", "parameter_count": 5000}
    candidate = train_night(["weak"], holdout, model, require_comparison=False)
    ratio = candidate.metrics.log_loss / incumbent.metrics.log_loss
    assert candidate.promotion.failures == (
        f"the holdout log loss relative to the incumbent is {ratio:.4f}, "
        "and registry.max_log_loss_ratio = 1.002",
    )


def test_better_features_need_the_override_only_if_the_incumbent_lacks_a_column(train_night):
    assert train_night(["weak"]).promotion.model_number == 1
    promotion = train_night(["noise", "strong"]).promotion
    assert (promotion.model_number, promotion.is_compared) == (2, True)
    (failure,) = train_night(["weak", "strong"], "narrow.csv").promotion.failures
    assert "no column is named 'noise'" in failure
    promotion = train_night(["weak", "strong"], "narrow.csv", require_comparison=False).promotion
    assert (promotion.model_number, promotion.is_compared) == (3, False)


@pytest.mark.parametrize("holdout", ["holdout.csv", "holdout.parquet"])
def test_incumbent_is_scored_with_the_filter_and_weight_of_the_candidate(
    train_night, platform, tmp_path, holdout
):
    derived = {"level": "strong + 1", "is_kept": "noise >= 0"}
    incumbent = train_night(["level"], holdout, data={"derived": derived, "filter": "is_kept"})
    derived = {"level": "strong // 3", "is_kept": "weak > 1", "w": "1 + noise * label"}
    data = {"derived": derived, "filter": "is_kept", "weight": "w", "segments": ["level"]}
    candidate = train_night(["level"], holdout, data=data, max_log_loss_ratio=0.5)
    scatterfit.export(incumbent.run_id, tmp_path / "incumbent", platform=platform)
    rows = create_rows(1, 4000).to_pandas().query("weak > 1")
    predictions = scatterfit.load_model(tmp_path / "incumbent").predict(rows)
    loss = log_loss(rows.label, predictions, sample_weight=1 + rows.noise * rows.label)
    ratio = candidate.metrics.log_loss / loss
    assert ratio != pytest.approx(candidate.metrics.log_loss / incumbent.metrics.log_loss, rel=0.01)
    assert f"relative to the incumbent is {ratio:.4f}" in " ".join(candidate.promotion.failures)


def test_filter_on_a_redefined_feature_of_the_incumbent_is_not_compared(train_night):
    assert train_night(["level"], data={"derived": {"level": "strong + 1"}}).promotion.is_promoted
    data = {"derived": {"level": "strong - 1"}, "filter": "level > 0"}
    (failure,) = train_night(["level"], data=data).promotion.failures
    assert "define differently: see data.derived.level" in failure


def test_damaged_model_is_not_promoted_and_does_not_block_the_registry(train_night, platform):
    async def damage_and_judge_again(run_id):
        run = await Connection(platform).open_run(run_id)
        copy = await open_model(run.client, run.spec.buckets, run_id)
        for keys in (run.keys, copy.keys, copy.other_copy.keys):
            await damage_object(run.client, keys.get_output(Task(2, Step.SLICE, 0), 0), "corrupt")
        await run.client.delete(
            [*run.keys.promotion_copies, run.keys.get_verdict(0), *copy.keys.spec_copies]
        )
        # The gate does not judge a run that has an entry.
        entry_objects = {location: await run.client.get(location) for location in entry_locations}
        await run.client.delete(entry_objects)
        with pytest.raises(DamagedVersionError):
            await promote_run(run, report_equal_metrics, 0.0)
        for location, data in entry_objects.items():
            await run.client.create(location, data)
        for location in (*run.keys.promotion_copies, run.keys.get_verdict(0)):
            assert await run.client.head(location) is None

    async def report_equal_metrics(*runs):
        return Comparison(incumbent.metrics, incumbent.metrics)

    incumbent = train_night(["weak"], require_comparison=False)
    assert incumbent.promotion.model_number == 1
    entry_locations = list_locations(platform, "registry/") + list_locations(platform, "backups/")
    asyncio.run(damage_and_judge_again(incumbent.run_id))
    (failure,) = train_night(["weak"]).promotion.failures
    assert "registry.require_comparison = false" in failure
    assert train_night(["weak"], require_comparison=False).promotion.model_number == 2


async def compare_with_released_model(platform, run_id):
    open_run = Connection(platform).open_run
    return await compare_runs(
        await open_run(run_id), await open_run(EXPECTED["runs"]["fm"]["run_id"])
    )


def test_new_kernel_version_keeps_the_chain_and_new_layout_version_is_refused(
    tmp_path, monkeypatch
):
    job = scatterfit.load_job(EXPECTED["nightly_job"], NEXT_DATE)
    with open_released_store(tmp_path) as platform:
        night = scatterfit.train(job, platform=platform)
        for name, module in list(sys.modules.items()):
            if name.startswith("scatterfit.") and hasattr(module, "KERNEL_VERSION"):
                monkeypatch.setattr(module, "KERNEL_VERSION", 1000)
        assert scatterfit.train_reference(job, platform=platform).model_digest == night.model_digest
        # The staged holdout of a promoted run is deleted, so the comparison must parse the logs.
        monkeypatch.setattr(
            "scatterfit.service.runs.comparison._has_same_features", lambda *_: False
        )
        comparison = asyncio.run(compare_with_released_model(platform, night.run_id))
        assert comparison.candidate.log_loss == pytest.approx(night.metrics.log_loss)
        assert comparison.candidate.log_loss != comparison.incumbent.log_loss
        monkeypatch.setattr(spec, "LAYOUT_VERSION", 2)
        with pytest.raises(InvalidJobError, match="layout version 1"):
            scatterfit.train_reference(job, platform=platform)
        with pytest.raises(ModelError, match="layout version 1"):
            asyncio.run(compare_with_released_model(platform, night.run_id))


def test_incumbent_is_not_scored_on_its_training_rows_of_a_separate_holdout(platform):
    for day in range(4):
        users = pa.array(range(day * 5000, (day + 1) * 5000))
        parquet.write_table(create_rows(day, 5000).append_column("user", users), f"part{day}")

    def train_model(train, holdout):
        job = {
            "name": "memorized",
            "data": {"train": train, "holdout": holdout, "categorical": ["strong", "user"]},
            "model": {"type": "linear", "parameter_count": 2**20},
            "training": {"shard_count": 1, "epoch_count": 3, "linear_learning_rate": 0.2},
            "registry": {"warm_start": False, "max_log_loss_ratio": 1.02},
        }
        return scatterfit.train(job, platform=platform).promotion

    assert train_model("part0", "part3").is_promoted
    promotion = train_model("part1", "part0")
    assert not promotion.is_promoted and "has trained on this run's" in promotion.comparison_error
    promotion = train_model("part1", ["part0", "part2"])
    assert promotion.is_promoted and promotion.is_compared


def test_gate_holds_each_table_row_once_and_within_its_limit(platform, tmp_path, monkeypatch):
    ids = np.random.default_rng(0).integers(40_000, size=(2, 4000, 50))
    for name, items in zip(("train", "holdout"), ids, strict=True):
        table = pa.table({"label": items[:, 0] % 2, "items": list(items)})
        parquet.write_table(table, tmp_path / f"{name}.parquet")
    data = {name: tmp_path / f"{name}.parquet" for name in ("train", "holdout")}
    job = {
        "data": data | {"categorical": ["items"]},
        "model": {"type": "deepfm", "parameter_count": 100_000},
        "training": {"shard_count": 3, "round_count": 2},
    }
    result = scatterfit.train(job, platform=platform)
    gather_rows = TableModel.gather_rows
    table_sizes = []
    response_sizes = []

    def record_sizes(self, index, parameters, requests):
        responses = gather_rows(self, index, parameters, requests)
        table_sizes.append(len(parameters))
        response_sizes.extend(map(len, responses))
        return responses

    async def compare_with_itself():
        run = await Connection(platform).open_run(result.run_id)
        return await compare_runs(run, run)

    holdout = data["holdout"].read_bytes()  # The run has deleted its copy.
    monkeypatch.setattr(StoreFileSource, "read_file", lambda _, __, start, end: holdout[start:end])
    monkeypatch.setattr(TableModel, "gather_rows", record_sizes)
    comparison = asyncio.run(compare_with_itself())
    assert comparison.candidate.log_loss == pytest.approx(result.metrics.log_loss, rel=1e-4)
    assert sum(response_sizes) < 1.5 * sum(table_sizes)
    max_size = sum(response_sizes) // 2
    response_sizes.clear()
    monkeypatch.setattr(scoring, "MAX_TABLE_ROW_BYTES", max_size)
    limited = asyncio.run(compare_with_itself())
    assert limited.candidate.log_loss == limited.incumbent.log_loss != comparison.candidate.log_loss
    assert sum(response_sizes) / 2 < max_size
