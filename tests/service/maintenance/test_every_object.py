"""Damages each stored object in turn: `verify` reports it, and `resume` repairs it or raises.

The keys come from a listing, so a new kind of key fails until it is checked or declared unneeded.
"""

import asyncio
import re
from pathlib import Path

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.errors import InvalidJobError, RepairError, StoreError
from scatterfit.service.api import finishing
from scatterfit.service.connection import Connection
from scatterfit.service.maintenance import orphans
from scatterfit.storage.interface import Location
from scatterfit.storage.memory import MemoryStore
from tests.platforms.test_toy_platform import ToyPlatform, ToyUploader
from tests.proxy import flip_bit
from tests.service import test_restarted_run
from tests.service.damage import DAMAGE_ACTIONS, damage_object
from tests.service.serving import logs
from tests.streams import DAY, START, create_data, generate_rows, split_streams

UNNEEDED_KEY = re.compile(
    r"""runs/[^/]+/(
        (liveness|leases|attempts|reports|usage|failures|restarted)/.*  # Only for live workers.
        | clock | queued | silent-worker  # Only a slow run has them, and only while it is live.
        | read/[0-9]+  # Only tells a lost manifest from an uncommitted one.
        | promotion/(verdict-[0-9]+\.json|attempts/.*)  # The outcome has replaced them.
    )
    | score-uploads/[0-9a-f]{32}/part-[^/]+/[0-9a-f]{32}  # Only names an upload to abort.
    """,
    re.VERBOSE,
)


@pytest.fixture(autouse=True)
def _skip_retry_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())


class TwoBucketPlatform(ToyPlatform):
    buckets = ("toy", "toy-1")


def create_joined_job(day):
    rows, events = split_streams(generate_rows(4000, day_count=4))
    events["clicked"].to_parquet("clicked.parquet")
    rows = rows[(rows.ts >= START + (day - 1) * DAY) & (rows.ts < START + day * DAY)]
    rows.to_parquet(f"rows-{day}.parquet")
    data = create_data(f"rows-{day}.parquet", {"clicked": "clicked.parquet"}, holdout_fraction=0.3)
    return {
        "name": "joined",
        "date": (START + day * DAY).date(),
        "data": data,
        "model": {"type": "linear", "parameter_count": 4096},
        "training": {"tune": False, "shard_count": 2, "round_count": 2},
        "workers": {"count": 1},
        "registry": {
            "max_log_loss_ratio": 2.0,
            "max_calibration_ratio": 3.0,
            "max_normalized_entropy": 2.0,
        },
    }


def train_joined_chain(platform):
    """Return the second night, which has a chain's record."""
    first, second = (scatterfit.train(create_joined_job(day), platform=platform) for day in (1, 2))
    assert (second.warm_start_run, second.promotion.model_number) == (first.run_id, 2)
    return second


def train_restarted_run(platform):
    test_restarted_run.write_logs()
    job = test_restarted_run.create_job("first.csv", "2026-03-01")
    job["training"]["round_count"] = 2
    job |= {"model": {"type": "linear", "parameter_count": 4096}, "workers": {"count": 1}}
    with test_restarted_run.limit_sample():
        result = scatterfit.train(job, platform=platform)
    assert result.promotion.is_promoted
    assert [v.number for v in scatterfit.iterate_versions(result.run_id, platform=platform)] == [
        1,
        2,
        4,
        5,
    ]
    return result


def list_objects(platform, excluded_names=()):
    """Return each needed object whose key contains none of `excluded_names`."""
    return [
        location
        for location in sorted(platform.store.objects)
        if not UNNEEDED_KEY.fullmatch(location.key)
        and not any(name in location.key for name in excluded_names)
    ]


def iterate_damaged_stores(platform, locations):
    """Yield a description after each damage, which is undone before the next."""
    intact_objects = dict(platform.store.objects)
    for location in locations:
        for action in DAMAGE_ACTIONS if intact_objects[location][0] else ["delete"]:
            platform.store.objects = dict(intact_objects)
            data, info = platform.store.objects.pop(location)
            if action == "corrupt":  # The middle of a small task output is padding.
                index = len(data) - 1 if "/versions/" in location.key else len(data) // 2
                platform.store.objects[location] = flip_bit(data, index), info
            yield location, action


def read_state(platform, run_id):
    """Return what users can read of a promoted run."""
    status = scatterfit.get_status(run_id, platform=platform)
    versions = scatterfit.iterate_versions(run_id, platform=platform)
    return (
        (status.state, status.model_digest, replace(status.promotion, time=0.0)),
        [version.compute_digest() for version in versions],
        [run.run_id for run in scatterfit.list_runs(platform=platform)],
        scatterfit.list_models(run_id.split("-")[0], platform=platform),
    )


@pytest.mark.parametrize("train_run", [train_joined_chain, train_restarted_run])
def test_each_object_of_a_promoted_run_is_verified_and_repaired(train_run):
    platform = TwoBucketPlatform()
    result = train_run(platform)
    run_id = result.run_id
    expected = read_state(platform, run_id)
    run_ids = [run.run_id for run in scatterfit.list_runs(platform=platform)]
    other_names = [f"/{number:06}" for number in range(1, result.promotion.model_number)]
    other_names += set(run_ids) - {run_id}
    locations = list_objects(platform, other_names)
    unreported = []
    for location, action in iterate_damaged_stores(platform, locations):
        is_valid = scatterfit.verify(run_id, platform=platform).is_valid
        # `verify` itself creates a missing backup again.
        if is_valid and not (action == "delete" and location in platform.store.objects):
            unreported.append((location.key, action))
            continue
        scatterfit.resume(run_id, platform=platform)
        assert scatterfit.verify(run_id, platform=platform).problems == [], (location, action)
        assert read_state(platform, run_id) == expected, (location, action)
    assert unreported == []


@pytest.mark.parametrize("action", DAMAGE_ACTIONS)
def test_chain_record_without_an_intact_copy_is_derived_from_its_base(action):
    platform = TwoBucketPlatform()
    result = train_joined_chain(platform)
    client = Connection(platform).client
    for location in list(platform.store.objects):
        if re.search(rf"{result.run_id}/(chain\.json|backups/chain)", location.key):
            asyncio.run(damage_object(client, location, action))
    damaged_objects = dict(platform.store.objects)
    assert len(scatterfit.verify(result.run_id, platform=platform).problems) == 3
    scatterfit.resume(result.run_id, platform=platform)
    assert scatterfit.verify(result.run_id, platform=platform).problems == []
    base_prefixes = tuple(f"{root}/{result.warm_start_run}/" for root in ("runs", "models"))
    platform.store.objects = {
        key: value
        for key, value in damaged_objects.items()
        if not key.key.startswith(base_prefixes)
    }
    with pytest.raises(RepairError, match=r"chain\.json"):
        scatterfit.resume(result.run_id, platform=platform)


def test_answer_that_is_lost_before_the_gate_is_computed_again():
    platform = TwoBucketPlatform()
    scatterfit.train(create_joined_job(1), platform=platform)

    def delete_answers(status):
        if status.state == "succeeded":
            prefix = f"runs/{status.run_id}/versions/0000/"
            locations = [key for key in platform.store.objects if key.key.startswith(prefix)]
            deleted.extend(map(platform.store.objects.pop, locations))

    deleted = []
    result = scatterfit.train(create_joined_job(2), platform=platform, on_progress=delete_answers)
    assert deleted
    assert (result.promotion.model_number, result.promotion.is_compared) == (2, True)


def test_irreparable_earlier_version_is_an_error_that_spares_the_registry():
    platform = TwoBucketPlatform()
    run_id = scatterfit.train(create_joined_job(1), platform=platform).run_id
    Path("rows-1.parquet").unlink()
    for location in list(platform.store.objects):
        is_mirror = location.bucket == "toy-1" and location.key.startswith("models/")
        if is_mirror or location.key.startswith(f"runs/{run_id}/versions/0001/"):
            del platform.store.objects[location]
    with pytest.raises(RepairError, match="cannot repair"):
        scatterfit.resume(run_id, platform=platform)
    problems = scatterfit.verify(run_id, platform=platform).problems
    assert problems
    assert all(problem.startswith("version 1,") for problem in problems)
    scatterfit.prune(run_id, platform=platform)
    assert scatterfit.resume(run_id, platform=platform).state == "succeeded"


@pytest.mark.parametrize("last_key", ["manifests/0001.json", "result.json"])
def test_registry_is_verified_although_the_first_bucket_lacks_the_outcome(last_key):
    platform = TwoBucketPlatform()
    store = platform.store
    snapshot = {}

    async def create_and_back_up(location, data):
        await create_object(location, data)
        if location.key.endswith(last_key) and not snapshot:
            snapshot.update(store.objects)

    create_object, store.create = store.create, create_and_back_up
    result = scatterfit.train(create_joined_job(1), platform=platform)
    store.objects = {key: value for key, value in store.objects.items() if key.bucket != "toy"}
    store.objects |= {key: value for key, value in snapshot.items() if key.bucket == "toy"}
    problems = scatterfit.verify(result.run_id, platform=platform).problems
    assert any(problem.startswith("the registry's copy") for problem in problems)
    resumed = scatterfit.resume(result.run_id, platform=platform)
    assert (resumed.model_digest, resumed.promotion.model_number) == (result.model_digest, 1)
    assert scatterfit.verify(result.run_id, platform=platform).problems == []


def test_each_object_of_a_scoring_run_is_verified_and_never_delivered_wrongly(monkeypatch):
    def refuse_write(*_):
        raise StoreError("the disk is full")

    platform = TwoBucketPlatform()
    logs.export_model("model")
    logs.generate_rows(500).to_parquet("rows.parquet")
    with monkeypatch.context() as patch, pytest.raises(InvalidJobError, match="full"):
        patch.setattr("scatterfit.service.runs.score_output._write_file", refuse_write)
        scatterfit.score("model", "rows.parquet", "scores", platform=platform)
    (run_id,) = (run.run_id for run in scatterfit.list_runs(platform=platform))
    assert scatterfit.verify(run_id, platform=platform).is_valid
    locations = list_objects(platform)
    assert any("/staged/part-" in location.key for location in locations)
    for index, (location, action) in enumerate(iterate_damaged_stores(platform, locations)):
        is_valid = scatterfit.verify(run_id, platform=platform).is_valid
        assert not is_valid or (action == "delete" and location in platform.store.objects), location
        if "/staged/" in location.key:
            with pytest.raises(InvalidJobError, match="run `score` again"):
                scatterfit.resume(run_id, f"scores-{index}", platform=platform)
            assert not Path(f"scores-{index}/_SUCCESS").exists()
        else:
            scatterfit.resume(run_id, f"scores-{index}", platform=platform)
            assert scatterfit.verify(run_id, platform=platform).problems == [], location


class RetryingUploadStore(MemoryStore):
    """Each upload has two attempts, so its worker deletes no marker, as if it were killed."""

    async def put_revocably(self, location, data, check_permission):
        await check_permission()
        await check_permission()
        await self.put(location, data)


def list_upload_markers(platform):
    return [key for key in platform.store.objects if key.key.startswith("score-uploads/")]


def score_with_remaining_markers(monkeypatch):
    """Return the platform and the run id. The client ends before it deletes the markers."""

    async def list_no_uploads(uploader, bucket, key=""):
        return []

    monkeypatch.setattr(ToyUploader, "list_incomplete_uploads", list_no_uploads)
    platform = TwoBucketPlatform()
    platform.store = RetryingUploadStore()
    logs.export_model("model")
    logs.generate_rows(500).to_parquet("rows.parquet")
    with monkeypatch.context() as patch:
        patch.setattr(finishing, "abort_part_uploads", lambda *_: asyncio.sleep(0))
        result = scatterfit.score("model", "rows.parquet", "s3://toy/scores", platform=platform)
    assert list_upload_markers(platform)
    return platform, result.run_id


def test_each_object_of_a_scoring_run_at_a_url_is_verified_and_repaired(monkeypatch):
    platform, run_id = score_with_remaining_markers(monkeypatch)
    assert scatterfit.verify(run_id, platform=platform).is_valid
    locations = list_objects(platform, ["scores/"])  # The output belongs to the user.
    for location, action in iterate_damaged_stores(platform, locations):
        is_valid = scatterfit.verify(run_id, platform=platform).is_valid
        assert not is_valid or (action == "delete" and location in platform.store.objects), location
        scatterfit.resume(run_id, platform=platform)
        assert scatterfit.verify(run_id, platform=platform).problems == [], location
        assert list_upload_markers(platform) == []


def test_prune_all_deletes_only_expired_upload_markers(monkeypatch):
    platform, run_id = score_with_remaining_markers(monkeypatch)
    markers = list_upload_markers(platform)
    scatterfit.prune_all(platform=platform)
    assert list_upload_markers(platform) == markers
    monkeypatch.setattr(orphans, "UNLEASED_TIMEOUT_SECONDS", -60)
    user_file = Location("toy", "score-uploads/today/_SUCCESS")
    asyncio.run(platform.store.put(user_file, b""))
    scatterfit.prune_all(platform=platform)
    assert list_upload_markers(platform) == [user_file]
    assert scatterfit.verify(run_id, platform=platform).is_valid
