"""A copy of a store's objects is a store, whatever its bucket names, ETags and write times."""

import asyncio
import json
import shutil
import tarfile
from contextlib import contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.emulator.store.seeding import create_bucket
from scatterfit.errors import InvalidJobError
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.minio import create_s3_client
from tests.released.sample_store import EMULATOR, create_job, write_sample_store
from tests.service.damage import damage_objects, list_locations


@pytest.fixture(scope="module")
def current_store(tmp_path_factory):
    directory = tmp_path_factory.mktemp("current")
    write_sample_store(directory)
    return directory


@pytest.fixture
def released_store(tmp_path):
    return extract_released_store(tmp_path)


def extract_released_store(directory):
    with tarfile.open(Path(__file__).parents[1] / "released/store-64e03f7.tar.xz") as archive:
        for member in filter(tarfile.TarInfo.isfile, archive):
            path = directory / "released" / member.name
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(archive.extractfile(member).read())
    return directory / "released"


def read_runs(source):
    return json.loads((source / "runs.json").read_text())


@contextmanager
def open_copy(source, directory, name="copy"):
    """Yield a platform whose buckets `name-INDEX` have the objects of the sample store `source`."""
    buckets = (f"{name}-0", f"{name}-1")

    async def upload_objects(client):
        for bucket, root in zip(buckets, sorted((source / "objects").iterdir()), strict=True):
            create_bucket(directory / "emulator/store", bucket)
            for path in sorted(filter(Path.is_file, root.rglob("*"))):
                await client.put(Location(bucket, str(path.relative_to(root))), path.read_bytes())

    with open_local_emulator(directory / "emulator", EMULATOR) as platform:
        platform = replace(platform, store=replace(platform.store, buckets=buckets))
        asyncio.run(upload_objects(Connection(platform).client))
        yield platform


def read_digest(export_directory):
    return scatterfit.load_model(export_directory).description.model_digest


@pytest.mark.parametrize("store_name", ["current_store", "released_store"])
def test_copy_in_other_buckets_serves_and_trains_the_next_night(tmp_path, request, store_name):
    source = request.getfixturevalue(store_name)
    runs = read_runs(source)
    with open_copy(source, tmp_path) as platform:
        states = {run.run_id: run.state for run in scatterfit.list_runs(platform=platform)}
        assert [states[id_] for id_, _ in runs.values()] == ["succeeded", "succeeded", "stalled"]
        for run_id in states:
            verification = scatterfit.verify(run_id, platform=platform)
            assert (verification.problems, verification.verified_versions) == ([], [1, 2])
        results = scatterfit.prune_all(platform=platform)
        assert [result.pruned_versions for result in results] == [[1]] * 3
        scatterfit.export(runs["finished"][0], tmp_path / "finished", platform=platform)
        scatterfit.export_promoted("clicks", tmp_path / "promoted", platform=platform)
        for name in ("finished", "promoted"):
            assert read_digest(tmp_path / name) == runs[name][1]
        night = scatterfit.train(create_job(tmp_path, 2), platform=platform)
        assert night.warm_start_run == runs["promoted"][0]
        assert (night.promotion.model_number, night.promotion.is_compared) == (2, True)


@pytest.mark.parametrize("night_count", [1, 2])
def test_resume_restores_the_entry_of_a_run_promoted_during_the_copy(
    tmp_path, current_store, night_count
):
    run_id, digest = read_runs(current_store)["promoted"]
    with open_copy(current_store, tmp_path) as platform:
        if night_count == 2:
            night = scatterfit.train(create_job(tmp_path, 2), platform=platform)
            run_id, digest = night.run_id, night.model_digest
        expected_entries = scatterfit.list_models("clicks", platform=platform)
        for directory in ("registry", "backups/registry", "backups/numbers"):
            delete_objects_of_number(platform, f"{directory}/clicks/", night_count)
        damage_objects(platform, f"models/{run_id}/", "delete")
        problems = scatterfit.verify(run_id, platform=platform).problems
        assert any(f"promoted as model {night_count}" in problem for problem in problems)
        scatterfit.resume(run_id, platform=platform)
        assert scatterfit.verify(run_id, platform=platform).problems == []
        assert scatterfit.list_models("clicks", platform=platform) == expected_entries
        scatterfit.export_promoted("clicks", tmp_path / "promoted", platform=platform)
    assert read_digest(tmp_path / "promoted") == digest


def test_next_night_does_not_reuse_a_number_promoted_during_the_copy(tmp_path, current_store):
    with open_copy(current_store, tmp_path) as platform:
        run_id = scatterfit.train(create_job(tmp_path, 2), platform=platform).run_id
        for directory in ("registry", "backups/registry", "backups/numbers"):
            delete_objects_of_number(platform, f"{directory}/clicks/", 2)
        damage_objects(platform, f"models/{run_id}/", "delete")
        night = scatterfit.train(create_job(tmp_path, 3), platform=platform)
        assert (night.promotion.model_number, night.warm_start_run) == (3, run_id)
        assert scatterfit.verify(run_id, platform=platform).problems == []


def delete_objects_of_number(platform, prefix, number):
    locations = [item for item in list_locations(platform, prefix) if f"/{number:06}" in item.key]
    assert locations
    asyncio.run(Connection(platform).client.delete(locations))


@pytest.mark.parametrize("lost", ["nothing", "base", "inputs"])
def test_stalled_run_resumes_in_a_copy(tmp_path, current_store, lost):
    runs = read_runs(current_store)
    run_id, expected_digest = runs["stalled"]
    with open_copy(current_store, tmp_path) as platform:
        create_job(current_store, 2)
        if lost == "inputs":
            damage_objects(platform, f"runs/{run_id}/inputs/", "corrupt")
        else:
            (current_store / "2.csv").unlink()
        if lost == "base":
            damage_objects(platform, f"runs/{runs['finished'][0]}/", "delete")
        assert scatterfit.resume(run_id, platform=platform).model_digest == expected_digest


def test_changed_input_is_detected_in_a_copy(tmp_path, current_store):
    run_id, _ = read_runs(current_store)["stalled"]
    with open_copy(current_store, tmp_path) as platform:
        damage_objects(platform, f"runs/{run_id}/inputs/", "corrupt")
        shutil.copy(current_store / "1.csv", current_store / "2.csv")  # It has the same size.
        result = scatterfit.resume(run_id, platform=platform)
    assert result.state == "stalled"
    assert "2.csv: the file changed" in result.reason


def test_stalled_run_of_the_release_continues_in_a_copy(tmp_path, released_store):
    run_id, _ = read_runs(released_store)["stalled"]
    with open_copy(released_store, tmp_path) as platform:
        with pytest.raises(InvalidJobError, match="warm_start_version = 2"):
            scatterfit.resume(run_id, platform=platform)
        job = create_job(tmp_path, 2, registry=None, warm_start_run=run_id, warm_start_version=2)
        expected = scatterfit.train_reference(job, platform=platform)
        assert scatterfit.train(job, platform=platform).model_digest == expected.model_digest


@pytest.mark.xfail(strict=True, raises=InvalidJobError, reason="only one kernel version is kept")
def test_stalled_run_of_the_release_resumes(tmp_path, released_store):
    run_id, _ = read_runs(released_store)["stalled"]
    with open_copy(released_store, tmp_path) as platform:
        assert scatterfit.resume(run_id, platform=platform).state == "succeeded"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals an intended restore")
def test_only_store_machine_does_not_serve_an_old_directory(tmp_path):
    location = Location("scatterfit-0", "logs/1.csv")
    store_directory = tmp_path / "emulator/store"
    for content in ("old", "current"):
        with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
            asyncio.run(Connection(platform).client.put(location, content.encode()))
        shutil.copytree(store_directory, tmp_path / content)
    shutil.rmtree(store_directory)
    (tmp_path / "old").rename(store_directory)
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        assert asyncio.run(Connection(platform).client.get(location)) != b"old"


def test_commands_on_a_copy_neither_read_nor_change_the_original(tmp_path, released_store):
    run_id, _ = read_runs(released_store)["finished"]
    with (
        open_copy(released_store, tmp_path, "scatterfit") as original,
        open_copy(released_store, tmp_path) as copy,
    ):
        expected_locations = list_locations(original, "")
        scatterfit.prune_all(platform=copy)
        assert list_locations(original, "") == expected_locations
        damage_objects(copy, f"runs/{run_id}/versions/0002/", "corrupt")
        assert not scatterfit.verify(run_id, platform=copy).is_valid
        incomplete = replace(copy, store=replace(copy.store, buckets=("copy-0",)))
        errors = [result.error for result in scatterfit.prune_all(platform=incomplete)]
        assert ["written to 2 buckets" in error for error in errors] == [True] * 3


def test_restored_emulator_directory_accepts_its_earlier_etags(tmp_path):
    location = Location("scatterfit-0", "logs/1.csv")
    with open_local_emulator(tmp_path / "original", EMULATOR) as platform:
        asyncio.run(Connection(platform).client.put(location, b"rows"))
        etag = asyncio.run(Connection(platform).client.head(location)).etag
    shutil.copytree(tmp_path / "original/store/buckets", tmp_path / "restored/store/buckets")
    with open_local_emulator(tmp_path / "restored", EMULATOR) as platform:
        assert asyncio.run(Connection(platform).client.get(location, if_match=etag)) == b"rows"


def test_restore_keeps_the_order_and_the_durations_of_runs(tmp_path, released_store):
    with open_copy(released_store, tmp_path) as platform:
        runs = scatterfit.list_runs(platform=platform)
    assert [run.run_id for run in runs] == [id_ for id_, _ in read_runs(released_store).values()]
    root = released_store / "objects/scatterfit-0/runs" / runs[0].run_id
    spec, result = (json.loads((root / name).read_text()) for name in ("spec.json", "result.json"))
    expected_seconds = result["body"]["commit_time"] - spec["body"]["submit_time"]
    assert runs[0].wall_seconds == round(expected_seconds, 3)


def test_store_that_replaces_a_later_bucket_keeps_its_runs(tmp_path, released_store):
    run_id, _ = read_runs(released_store)["promoted"]
    with open_copy(released_store, tmp_path, "scatterfit") as platform:
        store = replace(platform.store, buckets=("scatterfit-0", "new"))
        assert scatterfit.verify(run_id, platform=replace(platform, store=store)).problems == []


def test_store_with_only_its_second_bucket_renamed_is_valid(tmp_path, released_store):
    run_id, _ = read_runs(released_store)["finished"]
    with open_copy(released_store, tmp_path, "scatterfit"):
        directory = tmp_path / "emulator/store/buckets"
    shutil.copytree(directory / "scatterfit-0", tmp_path / "new/store/buckets/scatterfit-0")
    shutil.copytree(directory / "scatterfit-1", tmp_path / "new/store/buckets/copy-1")
    with open_local_emulator(tmp_path / "new", EMULATOR) as platform:
        store = replace(platform.store, buckets=("scatterfit-0", "copy-1"))
        assert scatterfit.verify(run_id, platform=replace(platform, store=store)).problems == []
        platform = replace(platform, store=store)
        assert [result.error for result in scatterfit.prune_all(platform=platform)] == [None] * 3
        night = scatterfit.train(create_job(tmp_path, 2), platform=platform)
        assert (night.promotion.model_number, night.promotion.is_compared) == (2, True)


def test_copy_of_a_later_bucket_is_pruned_instead_of_its_original(tmp_path, released_store):
    with (
        open_copy(released_store, tmp_path, "scatterfit") as original,
        open_copy(released_store, tmp_path),
    ):

        def select_buckets(*buckets):
            return replace(original, store=replace(original.store, buckets=buckets))

        expected_count = len(list_locations(select_buckets("scatterfit-1"), ""))
        scatterfit.prune_all(platform=select_buckets("scatterfit-0", "copy-1"))
        assert len(list_locations(select_buckets("scatterfit-1"), "")) == expected_count
        assert len(list_locations(select_buckets("copy-1"), "")) < expected_count


def test_directory_markers_do_not_keep_a_deleted_run_listed(tmp_path, released_store):
    run_id, *expected_run_ids = (id_ for id_, _ in read_runs(released_store).values())
    with open_copy(released_store, tmp_path) as platform:
        damage_objects(platform, f"runs/{run_id}/", "delete")
        client = create_s3_client(platform.store.endpoint, platform.credentials)
        for directory in ("", "manifests/", "versions/", "versions/0001/"):
            client.put_object(Bucket="copy-0", Key=f"runs/{run_id}/{directory}", Body=b"")
        scatterfit.prune_all(platform=platform)
        assert [run.run_id for run in scatterfit.list_runs(platform=platform)] == expected_run_ids


def test_verify_restores_the_records_of_a_model_whose_run_is_deleted(tmp_path, released_store):
    run_id, _ = read_runs(released_store)["promoted"]
    with open_copy(released_store, tmp_path) as platform:
        damage_objects(platform, f"runs/{run_id}/", "delete")
        damage_objects(platform, "registry/", "corrupt")
        damage_objects(platform, f"models/{run_id}/manifests/", "corrupt")
        problems = scatterfit.verify(run_id, platform=platform).problems
        assert ["`verify` has restored it" in problem for problem in problems] == [True] * 3
        assert scatterfit.verify(run_id, platform=platform).is_valid


@pytest.mark.parametrize("command", ["train", "resume"])
def test_released_registry_gains_a_mirror(tmp_path, released_store, command):
    run_id, digest = read_runs(released_store)["promoted"]
    with open_copy(released_store, tmp_path) as platform:
        if command == "train":
            scatterfit.train(create_job(tmp_path, 2), platform=platform)
        else:
            scatterfit.resume(run_id, platform=platform)
        expected_entries = scatterfit.list_models("clicks", platform=platform)
        locations = [item for item in list_locations(platform, "") if item.bucket == "copy-0"]
        asyncio.run(Connection(platform).client.delete(locations))
        assert scatterfit.list_models("clicks", platform=platform) == expected_entries
        scatterfit.export_promoted("clicks", tmp_path / "model", number=1, platform=platform)
    assert read_digest(tmp_path / "model") == digest
