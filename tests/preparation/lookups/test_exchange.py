"""The exchange gives each row the version of a whole table, whatever its shards and blocks."""

import asyncio
import random
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from scatterfit.config.job import load_job
from scatterfit.core.input_files import FileRange
from scatterfit.core.lookups import IS_UNREQUESTED
from scatterfit.data.negatives import rate_fitting
from scatterfit.data.negatives.training_reader import TrainingReader
from scatterfit.data.profile.lookups import check_requested
from scatterfit.data.reader import RangeReader
from scatterfit.data.sampling import sampler
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError
from scatterfit.models.interface import sampling_defaults
from scatterfit.preparation.lookups import creation, exchange
from scatterfit.preparation.lookups.blocks import BlockPlan
from scatterfit.preparation.lookups.exchange import LookupExchange
from scatterfit.preparation.lookups.exchanged_source import ExchangedSource
from scatterfit.preparation.lookups.messages import Subset, pack_vectors
from scatterfit.preparation.lookups.row_selection import (
    RowSelector,
    create_selections,
    iterate_source_rows,
)
from scatterfit.service.submission.defaults import resolve_computation
from scatterfit.service.submission.inputs import inspect_inputs
from tests.preparation.lookups.random_tables import RandomCase, create_times, write_files
from tests.preparation.lookups.shop import create_job, write_shop
from tests.preparation.lookups.test_local_lookup import collect_serials


class LocalExchange:
    """Runs the steps of the stage in this process."""

    def __init__(self, job, shard_count, block_count=3):
        job = load_job(job)
        self.inputs = inputs = asyncio.run(inspect_inputs(job, None))
        self.training = resolve_computation(job, inputs.train).training
        tables, datasets = inputs.lookups, [inputs.train]
        plan = BlockPlan(datasets, shard_count, [block_count])
        selections = create_selections(datasets, tables, self.training)
        selector = selections[0].summary and RowSelector(selections[0], self.training, None)
        steps = LookupExchange(inputs.train.config, tables, shard_count, block_count, selector)
        shards = range(shard_count)
        arguments = (datasets, selections, tables, plan)
        self.records = [
            steps.split_rows(i, iterate_source_rows(*arguments, i, shard_count, LocalStorage()))[0]
            for i in shards
        ]
        replies = [steps.reply_to_sources(i, [r[i] for r in self.records]) for i in shards]
        self.answers = [steps.combine_replies(i, b"", [r[i] for r in replies]) for i in shards]
        steps.revise_input([answer[0] for answer in self.answers])
        self.source = ExchangedSource(
            LocalStorage(), tables, plan, lambda b: self.answers[b.source_index][1 + b.block_index]
        )

    def read_rows(self, request, rng=random):
        """Return the batches of random ranges, which cross the ends of blocks."""
        files = self.inputs.train.files
        reader = RangeReader(files, request, self.source)
        batches = []
        for index, file in enumerate(files):
            middle = rng.randint(0, file.size)
            batches += reader.read_range(FileRange(index, 0, middle))
            batches += reader.read_range(FileRange(index, middle, file.size))
        return batches

    def sum_answer_sizes(self):
        return sum(len(section) for answer in self.answers for section in answer)


def create_user_job(**keys):
    lookup = {"input": "table", "keys": {"key": "id"}, "method": "exchange"} | keys
    data = {"train": "logs", "time": "time", "categorical": ["user.serial"]}
    return {"data": data | {"lookups": {"user": lookup}}, "training": {"tune": False}}


def write_user_logs(keys, seconds):
    labels = np.arange(len(keys)) % 3 == 0
    logs = pa.table({"label": labels, "key": keys, "time": create_times(seconds)})
    write_files(logs, "logs", "parquet", 2, 5000)


@pytest.mark.parametrize("seed", range(100, 140))
def test_rows_get_the_versions_of_an_asof_join(seed):
    case = RandomCase(seed)
    case.write_inputs()
    data = case.create_data_table() | {"shuffle": False}
    data["lookups"]["user"]["method"] = "exchange"
    rng = random.Random(seed)
    job = {"data": data, "training": {"tune": False}}
    local = LocalExchange(job, rng.choice([1, 2, 5, 16]), rng.choice([1, 3, 40]))
    request = local.inputs.train.request
    features = replace(request.columns.features, kept_names=("position", "user.serial"))
    request = request._replace(
        config=replace(request.config, features=features),
        columns=request.columns._replace(declared_features=features),
    )
    batches = local.read_rows(request, rng)
    # Row groups are read in the order of their times.
    pairs = zip(collect_serials(batches, "position"), collect_serials(batches), strict=True)
    assert [serial for _, serial in sorted(pairs)] == case.join_in_duckdb()
    for batch in batches:
        check_requested(batch)


@pytest.mark.parametrize("has_rate_model", [False, True])
def test_only_the_sampled_rows_are_looked_up(has_rate_model, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    if has_rate_model:
        monkeypatch.setattr(sampling_defaults, "MIN_DROPPED_ROW_COUNT", 0)
        monkeypatch.setattr(rate_fitting, "MIN_VARIANCE", -1)
    write_shop(12_000)
    sizes = []
    for rate in (1.0, 0.05):
        training = {"negative_sampling_rate": rate, "tune": False, "epoch_count": 2}
        local = LocalExchange(create_job("exchange", training=training), 2, 12)
        sizes.append(local.sum_answer_sizes())
    train = local.inputs.train
    assert bool(train.summary.rate_model and train.summary.rate_model.fields) == has_rate_model
    assert sizes[1] < 0.8 * sizes[0]
    flags = np.concatenate([batch.lookup_flags for batch in local.read_rows(train.request)])
    assert 0.4 < (flags & IS_UNREQUESTED).any(axis=1).mean() < 0.9
    reader = TrainingReader(train, local.training, None, local.source)
    tasks = [(1 + index // 3, index % 3) for index in range(12)]
    kept = [batch for task in tasks for batch in reader.read_round(*task)]
    assert sum(batch.row_count for batch in kept) > 2000
    for batch in kept:
        check_requested(batch)
    with pytest.raises(AssertionError, match="has requested no table row"):
        list(map(check_requested, local.read_rows(train.request)))


def test_a_bot_adds_nothing_to_the_load_of_its_owner():
    generator = np.random.default_rng(0)
    keys = np.where(generator.random(100_000) < 0.9, 7, generator.integers(10_000, size=100_000))
    write_user_logs(keys, range(len(keys)))
    write_files(pa.table({"id": range(10_000), "serial": range(10_000)}), "table", "parquet")
    records = LocalExchange(create_user_job(), 8).records
    sizes = [sum(len(record[index]) for record in records) for index in range(8)]
    assert max(sizes) < 1.1 * np.mean(sizes)


@pytest.mark.parametrize("is_ordered", [True, False])
def test_too_many_copies_of_one_key_are_refused(is_ordered, monkeypatch):
    monkeypatch.setattr(exchange, "MAX_KEY_SIZE", 500_000)
    seconds = np.arange(4000) if is_ordered else np.random.default_rng(0).permutation(4000)
    write_user_logs(["bot"] * 4000, seconds.tolist())
    table = {"id": ["bot"] * 4000, "updated_at": create_times(range(4000)), "serial": range(4000)}
    write_files(pa.table(table), "table", "parquet")
    if is_ordered:
        LocalExchange(create_user_job(time="updated_at"), 8)
        return
    with pytest.raises(InvalidInputError, match=r"lookups.user: the key id = 'bot' has [\d,]+ ver"):
        LocalExchange(create_user_job(time="updated_at"), 8)


@pytest.fixture
def skip_inspection_of_tables(monkeypatch):
    monkeypatch.setattr(creation, "MAX_SCANNED_SIZE", 0)
    monkeypatch.setattr(creation, "SAMPLE_ROW_COUNT", 50)


@pytest.mark.usefixtures("skip_inspection_of_tables")
@pytest.mark.parametrize(
    ("ids", "message"),
    [
        ([*range(999), 500], "the key id = 500 occurs more than once"),
        (range(5000, 6000), "only 0 of 1,000 examined rows"),
    ],
)
def test_the_stage_refuses_what_inspection_cannot_see(ids, message):
    write_user_logs(range(1000), range(1000))
    write_files(pa.table({"id": ids, "serial": range(1000)}), "table", "parquet")
    job = create_user_job(max_inspection_mb=0)
    asyncio.run(inspect_inputs(load_job(job), None))
    with pytest.raises(InvalidInputError, match=f"data.lookups.user: {message}"):
        LocalExchange(job, 3)


def inspect_substitutes(**data):
    write_user_logs(range(5000), range(5000))
    table = pa.table({"id": range(5000), "serial": np.arange(5000) / 5000 + 7})
    write_files(table, "table", "parquet", 1, 500)
    job = create_user_job(max_inspection_mb=0)
    job["data"] |= data
    return asyncio.run(inspect_inputs(load_job(job), None))


@pytest.mark.usefixtures("skip_inspection_of_tables")
def test_substitutes_span_a_sorted_table(caplog):
    inputs = inspect_substitutes(categorical=["key"], numeric=["user.serial"])
    (boundaries,) = (f.boundaries for f in inputs.train.config.features.fields if f.boundaries)
    assert boundaries[0] < 7.2
    assert boundaries[-1] > 7.8
    assert "raise its max_inspection_mb from 0 to 1" in caplog.text


@pytest.mark.usefixtures("skip_inspection_of_tables")
@pytest.mark.parametrize(
    "data", [{"numeric": ["mixed"]}, {"weight": "mixed"}, {"filter": "mixed > 0"}]
)
def test_statistics_of_an_expression_on_substitutes_are_refused(data):
    derived = {"mixed": "key / user.serial"}
    inspect_substitutes(derived=derived, categorical=["mixed"])
    with pytest.raises(
        InvalidInputError, match=r"data\.lookups\.user with others.*max_inspection_mb"
    ):
        inspect_substitutes(derived=derived, **data)


def test_files_of_a_table_may_differ_in_their_types():
    write_user_logs(range(6), range(6))
    write_files(pa.table({"id": [0.0, 1.0], "serial": [10, 11]}), "table/a", "parquet")
    write_files(pa.table({"id": [2, 3], "serial": pa.nulls(2)}), "table/b", "parquet")
    write_files(pa.table({"id": [4], "serial": [14]}), "table/c", "csv")
    for shard_count in (1, 4):
        local = LocalExchange(create_user_job(), shard_count)
        hashes = np.concatenate(
            [b.hashes[:, 0] for b in local.read_rows(local.inputs.train.request)]
        )
        assert len(set(hashes[[0, 1, 4, 5]])) == 4
        assert hashes[2] == hashes[3] == hashes[5]


@pytest.mark.parametrize("kind", [pa.float16(), pa.float32(), pa.float64()])
def test_vectors_survive_packing_by_only_some_owners(kind):
    values = [[[9.0], [1.5, -2.0], None, [], [0.25]], [[9.0], None, []], [[9.0], [None, 3.0]]]
    arrays = [pa.array(v, pa.large_list(pa.float64())).cast(pa.large_list(kind)) for v in values]
    packed = [pack_vectors(array.slice(1)) for array in arrays]
    assert [pa.types.is_struct(array.type) for array in packed] == [True, False, False]
    table = SimpleNamespace(column_names=["vector"], file_format="parquet", time_kind=None)
    for indices in ([0], [0, 0], [0, 1, 2]):
        subsets = (
            Subset(np.ones((len(a), 3), np.int64), np.full(len(a), 2), [a])
            for a in map(packed.__getitem__, indices)
        )
        block = Subset.decode_parts([subset.encode_rows() for subset in subsets]).select_block(0)
        rows = Subset.decode_parts([block.encode_rows()]).create_table("item", table)
        expected = [value for index in indices for value in values[index][1:]]
        actual = rows.take_columns(np.arange(len(expected)))["vector"]
        assert (actual.type, actual.to_pylist()) == (arrays[0].type, expected)


@pytest.mark.parametrize("has_small_logs", [True, False])
@pytest.mark.parametrize(
    "data",
    [
        {"numeric": ["ratio"], "derived": {"ratio": "key / (user.serial + 1)"}},
        {"numeric": ["rest"], "derived": {"rest": "(user.serial - key)::utinyint"}},
        {"filter": "user.serial - key BETWEEN 0 AND 49"},
        {"vectors": ["user.vector"], "holdout": "holdout"},
    ],
)
def test_scans_give_inspection_the_values_of_the_whole_table(data, has_small_logs, monkeypatch):
    monkeypatch.setattr(creation, "SAMPLE_ROW_COUNT", 50)
    if not has_small_logs:
        monkeypatch.setattr(sampler, "SMALL_INPUT_SIZE", 0)
    keys = np.random.default_rng(0).integers(0, 20_000, 60_000)
    write_user_logs(keys[:50_000], range(50_000))
    holdout = pa.table({"label": keys % 3 == 0, "key": keys, "time": create_times(keys.tolist())})
    write_files(holdout[50_000:], "holdout", "parquet")
    ids = np.arange(19_000)
    vectors = [None if key % 1000 < 990 else [key / 7, 1.0] for key in ids.tolist()]
    write_files(
        pa.table({"id": ids, "serial": ids + ids % 99, "vector": vectors}), "table", "parquet"
    )

    def inspect_rows(limit):
        job = create_user_job(max_inspection_mb=limit) | {"training": {}}
        job["data"] |= data
        inputs = asyncio.run(inspect_inputs(load_job(job), None))
        return inputs.train.summary, inputs.train.config.features, inputs.tuned

    assert inspect_rows(0) == inspect_rows(512)


@pytest.mark.parametrize("method", ["broadcast", "exchange"])
def test_quoted_numbers_of_a_json_table_are_strings(method):
    write_user_logs(np.arange(600) % 4, range(600))
    table = pa.table({"id": range(4), "serial": range(4), "version": ["2.1", "2.10", "3", "4"]})
    write_files(table, "table", "jsonl")
    job = create_user_job(method=method)
    job["data"]["filter"] = "user.version = '2.1'"
    assert asyncio.run(inspect_inputs(load_job(job), None)).train.summary.row_count == 150
    if method == "exchange":
        local = LocalExchange(job, 3)
        assert sum(rows.row_count for rows in local.read_rows(local.inputs.train.request)) == 150


@pytest.mark.xfail(raises=InvalidInputError, reason="the client cannot scan a table of any size")
@pytest.mark.usefixtures("skip_inspection_of_tables")
def test_a_numeric_expression_works_on_a_table_that_is_too_large_to_scan():
    inspect_substitutes(derived={"mixed": "key / user.serial"}, numeric=["mixed"])


def test_the_size_of_a_large_table_is_not_that_of_its_first_rows(monkeypatch):
    monkeypatch.setattr(creation, "SAMPLE_ROW_COUNT", 500)
    write_user_logs(range(1000), range(1000))
    texts = [
        None if key < 5000 else np.random.default_rng(key).bytes(100).hex() for key in range(20_000)
    ]
    write_files(pa.table({"id": range(20_000), "serial": texts}), "table", "parquet", 1, 1000)
    job = load_job(create_user_job(max_inspection_mb=0))
    table = asyncio.run(inspect_inputs(job, None)).lookups["user"]
    assert table.decoded_size == pytest.approx(20_000 * 44 + 15_000 * 200, rel=0.25)
