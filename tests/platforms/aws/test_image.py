"""The image's handler under awslambdaric, through a real job."""

import platform
import re
import shutil
import subprocess
import time

import msgspec
import pytest

import scatterfit
from scatterfit.config.platform import FunctionConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from tests.jobs import write_job
from tests.platforms.aws.image import UNSHARE, FunctionMock, Image


def has_namespaces():
    return shutil.which("unshare") and subprocess.run([*UNSHARE, "true"]).returncode == 0


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the image targets x86-64-v3")
@pytest.mark.skipif(not has_namespaces(), reason="needs user and mount namespaces")
def test_read_only_image_trains_without_compiling_or_leaking_credentials(tmp_path):
    job = write_job(tmp_path, workers={"count": 2, "memory_mb": 3008})
    image = Image(tmp_path)
    with (
        open_local_emulator(tmp_path / "store", scatterfit.load_job(job).emulator) as emulated,
        FunctionMock(image, emulated.credentials) as mock,
    ):
        function = FunctionConfig(endpoint=mock.endpoint, memory_sizes_mb=(3008,))
        settings = msgspec.structs.replace(emulated, function=function, is_emulated=False)
        result = scatterfit.train(job, platform=settings)
        mock.start_environment(msgspec.json.encode({"store": settings.store, "function": function}))
        deadline = time.monotonic() + 60
        while len(mock.results) < len(mock.payloads) and time.monotonic() < deadline:
            time.sleep(0.1)
        scatterfit.write_report(result.run_id, tmp_path / "report.html", platform=settings)
        events = scatterfit.get_logs(result.run_id, platform=settings)
    logs = "".join(path.read_text() for path in tmp_path.glob("*.log"))
    assert result.model_digest == scatterfit.train_reference(job).model_digest
    assert [outcome for outcome, _ in mock.results] == ["response"] * len(mock.payloads)
    assert "[cache] data loaded" in logs
    assert re.findall(r"\[cache\] data saved.*", logs) == []
    assert re.search(r"code object from '.*/task/scatterfit/.*\.pyc'", logs)
    # Only a source file's path is unquoted. Concurrent imports can put two messages on one line.
    assert re.findall(r"code object from /\S*/task/scatterfit/\S*", logs) == []
    outputs = [logs.encode(), repr(events).encode(), *mock.payloads]
    outputs.append((tmp_path / "report.html").read_bytes())
    objects = [path for path in tmp_path.glob("store/*/**/*") if path.is_file()]
    outputs += (path.read_bytes() for path in objects)
    assert any(b"kernel_version" in output for output in outputs), "the spec was not searched"
    for secret in (settings.credentials.access_key_id, settings.credentials.secret_access_key):
        assert not any(secret.encode() in output for output in outputs)


def test_undeployed_memory_size_is_refused_before_anything_is_stored(tmp_path):
    job = write_job(tmp_path, workers={"memory_mb": 2048})
    with open_local_emulator(tmp_path / "store", scatterfit.load_job(job).emulator) as emulated:
        function = msgspec.structs.replace(emulated.function, memory_sizes_mb=(1769, 3008))
        settings = msgspec.structs.replace(emulated, function=function)
        with pytest.raises(InvalidJobError, match="memory_mb = 2048 is not deployed"):
            scatterfit.train(job, platform=settings)
        assert scatterfit.list_runs(platform=settings) == []
