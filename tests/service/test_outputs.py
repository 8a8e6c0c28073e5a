"""Where an export goes, and when it replaces an earlier one."""

import asyncio
from pathlib import Path

import pytest

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError, RepairError
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.released.sample_store import EMULATOR, create_job

BUCKET = "scatterfit-1"


@pytest.fixture
def platform(tmp_path):
    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        yield platform


def download_directory(platform, name):
    async def download_objects(client):
        Path(name).mkdir()
        for info in await client.list_objects(Location(BUCKET, f"{name}/")):
            Path(info.key).write_bytes(await client.get(Location(BUCKET, info.key)))

    asyncio.run(download_objects(Connection(platform).client))
    return sorted(path.name for path in Path(name).iterdir())


def read_digest(directory):
    return scatterfit.load_model(directory).description.model_digest


def test_every_output_with_a_url_is_written_to_the_store(tmp_path, platform):
    job = create_job(tmp_path, 1)
    result = scatterfit.train(job, f"s3://{BUCKET}/train", platform=platform)
    scatterfit.resume(result.run_id, f"s3://{BUCKET}/resume/", platform=platform)
    scatterfit.train_reference(job, f"s3://{BUCKET}/reference", platform=platform)
    scatterfit.export(result.run_id, Path(f"s3://{BUCKET}/export"), platform=platform)
    scatterfit.export(result.run_id, f"s3://{BUCKET}/export", platform=platform)
    scatterfit.write_report(result.run_id, f"s3://{BUCKET}/report/a.html", platform=platform)
    assert list(Path.cwd().iterdir()) == []
    assert download_directory(platform, "report") == ["a.html"]
    for name in ("train", "resume", "reference", "export"):
        assert download_directory(platform, name) == ["model.json", "model.safetensors"]
        assert read_digest(name) == result.model_digest


def test_unusable_url_is_refused_before_the_run(tmp_path, platform):
    asyncio.run(Connection(platform).client.put(Location(BUCKET, "other/model.json"), b"{}"))
    for url, message in [
        (f"s3://{BUCKET}/other", "not a scatterfit export"),
        ("s3://absent/model", "cannot write to s3://absent/model"),
        ("gs://bucket/model", "local path or s3://"),
    ]:
        with pytest.raises(InvalidJobError, match=message):
            scatterfit.train(create_job(tmp_path, 1), url, platform=platform)
    assert scatterfit.list_runs(platform=platform) == []
    with pytest.raises(InvalidJobError, match="local directory"):
        scatterfit.generate_logs(f"s3://{BUCKET}/logs", 10)


@pytest.mark.parametrize(
    "registry", [{"max_normalized_entropy": 0.1}, {"require_approval": True}, {"promote": False}]
)
def test_model_that_is_not_promoted_leaves_the_export(tmp_path, platform, caplog, registry):
    promoted = scatterfit.train(create_job(tmp_path, 1), "serving", platform=platform)
    job = create_job(tmp_path, 2, registry={"max_log_loss_ratio": 1.05} | registry)
    result = scatterfit.train(job, "serving", platform=platform)
    scatterfit.resume(result.run_id, "serving", platform=platform)
    assert (result.state, result.promotion.is_promoted) == ("succeeded", False)
    assert read_digest("serving") == promoted.model_digest != result.model_digest
    assert "serving is unchanged" in caplog.text


def test_resume_exports_no_model_that_a_rollback_has_undone(tmp_path, platform, caplog):
    first, second = (scatterfit.train(create_job(tmp_path, d), platform=platform) for d in (1, 2))

    def resume_and_read_digest(result):
        scatterfit.resume(result.run_id, "serving", platform=platform)
        return read_digest("serving")

    assert resume_and_read_digest(second) == second.model_digest
    assert resume_and_read_digest(first) == first.model_digest != second.model_digest
    scatterfit.rollback("clicks", platform=platform)
    assert resume_and_read_digest(second) == first.model_digest
    assert "serving is unchanged, because a rollback has undone the model" in caplog.text
    scatterfit.promote("clicks", second.run_id, platform=platform)
    assert resume_and_read_digest(second) == second.model_digest
    scatterfit.rollback("clicks", number=1, platform=platform)
    assert resume_and_read_digest(first) == first.model_digest


@pytest.mark.xfail(strict=True, raises=RepairError, reason="a repair reads no registry's copy")
def test_resume_restores_a_pruned_run_whose_base_has_expired(tmp_path, platform):
    registry = {"max_log_loss_ratio": 1.05, "keep_count": 2}
    jobs = (create_job(tmp_path, day, registry=registry) for day in (1, 2, 3))
    _, result, _ = (scatterfit.train(job, platform=platform) for job in jobs)
    scatterfit.prune(result.run_id, platform=platform)

    async def delete_final_version(connection):
        for bucket in connection.buckets:
            prefix = Location(bucket, f"runs/{result.run_id}/versions/")
            infos = await connection.client.list_objects(prefix)
            await connection.client.delete([Location(bucket, info.key) for info in infos])

    asyncio.run(delete_final_version(Connection(platform)))
    scatterfit.export_promoted("clicks", "copy", number=2, platform=platform)
    assert read_digest("copy") == result.model_digest
    scatterfit.resume(result.run_id, "model", platform=platform)
    assert read_digest("model") == result.model_digest
