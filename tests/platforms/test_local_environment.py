"""The local platform under the settings of a user's shell."""

import socket
import stat
from pathlib import Path

import pytest

import scatterfit
from scatterfit.config.platform import Credentials, PlatformConfig, StoreConfig
from scatterfit.platforms.selection import open_platform
from scatterfit.storage import multipart
from tests.jobs import write_job


@pytest.fixture
def refusing_endpoint():
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reservation.getsockname()[1]}"


@pytest.mark.parametrize("is_existing", [False, True])
def test_local_directory_is_private_after_a_job_on_an_external_store(
    refusing_endpoint, is_existing
):
    directory = Path(".scatterfit")
    if is_existing:
        (directory / "functions").mkdir(parents=True)
    store = StoreConfig(buckets=("main",), endpoint=refusing_endpoint)
    credentials = Credentials(access_key_id="testing", secret_access_key="testing")
    with open_platform(PlatformConfig(store=store, credentials=credentials)):
        assert stat.S_IMODE(directory.stat().st_mode) == 0o700
        assert (directory / ".gitignore").read_text() == "*\n"


def test_requests_to_the_local_emulator_bypass_the_proxy(tmp_path, monkeypatch, refusing_endpoint):
    for name in ("no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    for name in ("http_proxy", "HTTP_PROXY"):
        monkeypatch.setenv(name, refusing_endpoint)
    monkeypatch.setattr(multipart, "MIN_PART_BYTES", 5 * 2**20)
    job = write_job(tmp_path, row_count=30_000, training={"shard_count": 1})
    assert (tmp_path / "train.tsv").stat().st_size > multipart.MIN_PART_BYTES
    assert scatterfit.train(job).state == "succeeded"
