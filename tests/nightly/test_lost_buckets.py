"""The registry after one of several buckets is emptied or restored to an older state."""

import asyncio
import datetime
from contextlib import suppress
from functools import partial
from random import Random
from unittest.mock import patch

import pytest

import scatterfit
from scatterfit.errors import BucketNotFoundError, DamagedVersionError, InvalidJobError, StoreError
from scatterfit.nightly.manual_entries import promote_manually, roll_back_registry
from scatterfit.nightly.missing_entries import restore_missing_entries
from scatterfit.nightly.promotion import promote_run
from scatterfit.nightly.registry import Registry
from scatterfit.protocol import model_copies
from scatterfit.protocol.control import find_latest_control
from scatterfit.protocol.model_copies import open_promoted_model
from scatterfit.protocol.outcome import read_evaluation, record_success
from scatterfit.protocol.run import open_run
from scatterfit.service.runs.reader import read_version
from scatterfit.storage.client import StoreClient
from scatterfit.storage.memory import MemoryStore
from tests.nightly.idle_nights import IdlePlatform, create_job
from tests.nightly.test_promotion import compare_stored_metrics
from tests.service.idle_runs import commit_result, run_other_tasks, start_idle_run


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


class SnapshotStore(MemoryStore):
    """Keeps the state before each creation, and refuses creations after `write_limit` of them."""

    def __init__(self):
        super().__init__()
        self.snapshots = []
        self.write_limit = None

    async def create(self, location, data):
        if len(self.snapshots) == self.write_limit:
            raise StoreError("the writer was killed")
        self.snapshots.append(dict(self.objects))
        await super().create(location, data)

    def restore_bucket(self, bucket, snapshot):
        self.objects = {key: value for key, value in self.objects.items() if key.bucket != bucket}
        self.objects |= {key: value for key, value in snapshot.items() if key.bucket == bucket}


class Deployment:
    def __init__(self, bucket_count, store=None):
        self.store = store or SnapshotStore()
        self.client = StoreClient(self.store, Random(0))
        self.buckets = tuple(f"bucket-{index}" for index in range(bucket_count))
        self.date = datetime.date(2024, 1, 1)

    async def finish_night(self, **registry):
        self.date += datetime.timedelta(1)
        await restore_missing_entries(self.client, self.buckets, "job")
        run_id = f"job-{self.date:%Y%m%d}-000000-0123abcd"
        run = await start_idle_run(
            self.store, run_id, buckets=self.buckets, date=self.date, registry=registry
        )
        run.client = self.client
        await commit_result(run)
        await record_success(run, await find_latest_control(run), "worker", 0.0)
        return run

    async def promote_night(self):
        return await promote_run(await self.finish_night(), compare_stored_metrics, 0.0)

    async def roll_back(self, number):
        return await roll_back_registry(self.client, self.buckets, "job", number)

    async def list_entries(self):
        return await Registry(self.client, self.buckets, "job", is_read_only=True).list_entries()

    async def assert_model_is_readable(self, entry):
        model = await open_promoted_model(self.client, self.buckets, entry.run_id)
        assert (await read_evaluation(model)).model_digest == entry.model_digest
        assert list(map(bytes, (await read_version(model, 1)).slices)) == [b"parameters"] * 4


@pytest.mark.parametrize("seed", range(24))
def test_registry_outlasts_repeated_losses_of_one_bucket(seed):
    random = Random(seed)
    deployment = Deployment(random.choice([2, 3, 5]))
    store = deployment.store

    async def apply_random_losses():
        await deployment.promote_night()
        for loss_index in range(5):
            for _ in range(random.randrange(3)):
                if random.random() < 0.6:
                    await deployment.promote_night()
                else:
                    with suppress(InvalidJobError):  # The first model has no previous one.
                        await deployment.roll_back(None)
            expected = await deployment.list_entries()
            bucket = random.choice(deployment.buckets[:2] + deployment.buckets)
            store.restore_bucket(bucket, random.choice([{}, random.choice(store.snapshots)]))
            assert await deployment.list_entries() == expected
            for entry in expected if loss_index == 0 else expected[-1:]:
                await deployment.assert_model_is_readable(entry)
            outcome = await deployment.promote_night()
            assert (outcome.model_number, outcome.is_compared) == (len(expected) + 1, True)

    asyncio.run(apply_random_losses())


@pytest.mark.parametrize("first_index", range(3))
@pytest.mark.parametrize("second_index", range(3))
def test_naming_the_served_model_restores_its_redundancy(first_index, second_index):
    deployment = Deployment(3)

    async def empty_two_buckets():
        for _ in range(2):
            await deployment.promote_night()
        expected = await deployment.list_entries()
        deployment.store.restore_bucket(deployment.buckets[first_index], {})
        await deployment.roll_back(2)
        deployment.store.restore_bucket(deployment.buckets[second_index], {})
        assert await deployment.list_entries() == expected
        await deployment.assert_model_is_readable(expected[-1])

    asyncio.run(empty_two_buckets())


@pytest.mark.parametrize("write_count", range(1, 6))
def test_reported_entry_of_a_killed_writer_outlasts_the_first_bucket(write_count):
    deployment = Deployment(2)
    store = deployment.store

    async def kill_rollback():
        for _ in range(2):
            await deployment.promote_night()
        store.write_limit = len(store.snapshots) + 1 + write_count  # The model's pin is first.
        with pytest.raises(StoreError, match="killed"):
            await deployment.roll_back(1)
        store.write_limit = None
        expected = await deployment.list_entries()
        assert expected[-1].restored_number == 1
        store.restore_bucket(deployment.buckets[0], {})
        assert await deployment.list_entries() == expected

    asyncio.run(kill_rollback())


def test_requests_of_a_promotion_do_not_grow_with_the_registry():
    deployment = Deployment(2, MemoryStore())

    async def count_requests():
        usage = deployment.client.usage = type(deployment.client.usage)()
        await deployment.promote_night()
        return usage.requests

    counts = [asyncio.run(count_requests()) for _ in range(30)]
    assert counts[16] == counts[-1]


async def prepare_gate(deployment):
    return deployment.promote_night


async def prepare_approval(deployment):
    run = await deployment.finish_night(require_approval=True)
    outcome = await promote_run(run, compare_stored_metrics, 0.0)
    return partial(promote_manually, run, outcome, 0.0)


async def prepare_rollback(deployment):
    return partial(deployment.roll_back, 5)


async def prepare_stored_verdict(deployment):
    """The gate is killed between its verdict and its entry."""
    run = await deployment.finish_night()
    with (
        patch.object(Registry, "create_entry", side_effect=StoreError("killed")),
        pytest.raises(StoreError, match="killed"),
    ):
        await promote_run(run, compare_stored_metrics, 0.0)
    return partial(promote_run, run, compare_stored_metrics, 0.0)


@pytest.mark.parametrize(
    "prepare_promotion",
    [prepare_gate, prepare_approval, prepare_rollback, prepare_stored_verdict],
)
def test_every_new_entry_restores_the_redundancy_of_the_last_models(prepare_promotion):
    deployment = Deployment(3)
    store = deployment.store

    async def empty_each_pair_of_buckets():
        for _ in range(9):
            await deployment.promote_night()
        for number in (1, 7):  # Model 1 has a recent entry, and models 8 and 9 are undone.
            await deployment.roll_back(number)
        promote = await prepare_promotion(deployment)
        initial_objects = dict(store.objects)
        is_run_needed = prepare_promotion in (prepare_approval, prepare_stored_verdict)
        for first_bucket in deployment.buckets:
            # A pending promotion needs the records of its run, which have no mirror.
            store.objects = {
                location: value
                for location, value in initial_objects.items()
                if location.bucket != first_bucket
                or (is_run_needed and location.key.startswith("runs/job-20240111"))
            }
            await promote()
            expected = await deployment.list_entries()
            assert len(expected) == 12
            promoted_objects = dict(store.objects)
            for second_bucket in deployment.buckets:
                store.objects = dict(promoted_objects)
                store.restore_bucket(second_bucket, {})
                assert await deployment.list_entries() == expected
                for entry in expected[2:]:
                    await deployment.assert_model_is_readable(entry)

    asyncio.run(empty_each_pair_of_buckets())


@pytest.mark.parametrize("initial_count", [1, 2])
@pytest.mark.parametrize("is_manual", [False, True])
def test_models_of_a_single_bucket_are_mirrored_in_an_added_one(initial_count, is_manual):
    deployment = Deployment(initial_count)
    store = deployment.store

    async def add_buckets_and_empty_each():
        for _ in range(2):
            await deployment.promote_night()
        pending = await deployment.finish_night(require_approval=True)
        outcome = await promote_run(pending, compare_stored_metrics, 0.0)
        deployment.buckets = Deployment(3).buckets
        if is_manual:
            run = await open_run(deployment.client, deployment.buckets, pending.spec.run_id)
            await promote_manually(run, outcome, 0.0)
        else:
            await deployment.promote_night()
        expected = await deployment.list_entries()
        assert len(expected) == 3
        promoted_objects = dict(store.objects)
        for bucket in deployment.buckets:
            store.objects = dict(promoted_objects)
            store.restore_bucket(bucket, {})
            assert await deployment.list_entries() == expected
            for entry in expected:
                await deployment.assert_model_is_readable(entry)

    asyncio.run(add_buckets_and_empty_each())


def test_gate_restores_the_slices_of_one_model_at_a_time(monkeypatch):
    deployment = Deployment(2)
    copy_slice = model_copies._copy_slice
    active_run_ids, model_counts = [], []

    async def record_copy(source, *arguments):
        active_run_ids.append(source.manifest.run_id)
        model_counts.append(len(set(active_run_ids)))
        await run_other_tasks(100)
        await copy_slice(source, *arguments)
        active_run_ids.remove(source.manifest.run_id)

    async def promote_after_loss():
        for _ in range(3):
            await deployment.promote_night()
        deployment.store.restore_bucket(deployment.buckets[1], {})
        monkeypatch.setattr(model_copies, "_copy_slice", record_copy)
        await deployment.promote_night()

    asyncio.run(promote_after_loss())
    assert model_counts == [1] * 16


@pytest.mark.xfail(
    strict=True, raises=(InvalidJobError, DamagedVersionError), reason="runs have no mirror"
)
@pytest.mark.parametrize("bucket_index", range(2))
def test_committed_version_of_a_run_is_readable_after_one_bucket_is_emptied(bucket_index):
    deployment = Deployment(3)

    async def empty_bucket_and_read_slices():
        run_id = (await deployment.finish_night()).spec.run_id
        deployment.store.restore_bucket(deployment.buckets[bucket_index], {})
        run = await open_run(deployment.client, deployment.buckets, run_id)
        return list(map(bytes, (await read_version(run, 1)).slices))

    assert asyncio.run(empty_bucket_and_read_slices()) == [b"parameters"] * 4


def test_schedule_exists_after_the_first_bucket_is_emptied():
    platform = IdlePlatform()
    platform.buckets = Deployment(2).buckets
    platform.store = SnapshotStore()
    job = create_job() | {"name": "clicks", "schedule": {"time": "02:00"}}
    scatterfit.schedule(job, first_date=datetime.date(2100, 1, 1), platform=platform)
    platform.store.restore_bucket(platform.buckets[0], {})
    assert [status.name for status in scatterfit.list_schedules(platform=platform)] == ["clicks"]


@pytest.mark.parametrize("error_type", [BucketNotFoundError, StoreError])
def test_removed_bucket_of_a_withdrawn_model_blocks_no_entry(error_type, monkeypatch):
    deployment = Deployment(2)
    buckets = deployment.buckets
    asyncio.run(deployment.promote_night())
    deployment.buckets = (*buckets, "removed")
    asyncio.run(deployment.promote_night())
    deployment.buckets = buckets

    async def send_request(method, location, *arguments, **keywords):
        if location.bucket == "removed":
            raise error_type("the bucket is unavailable")
        return await method(location, *arguments, **keywords)

    for name in ("get", "head", "create", "list_objects"):
        method = getattr(deployment.client, name)
        monkeypatch.setattr(deployment.client, name, partial(send_request, method))
    entry = asyncio.run(deployment.roll_back(1))
    assert entry.restored_number == 1
    asyncio.run(deployment.assert_model_is_readable(entry))
    assert asyncio.run(deployment.promote_night()).model_number == 4
