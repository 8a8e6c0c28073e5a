"""The stores and the exports that the releases wrote. The `write_*` scripts describe them."""

import asyncio
import json
import tarfile
from contextlib import contextmanager
from functools import cache
from pathlib import Path

from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.jobs import INSTANT_EMULATOR


@cache
def read_members(release="0.1.0"):
    with tarfile.open(Path(__file__).with_name(f"release-{release}.tar.xz")) as archive:
        return {member.name: archive.extractfile(member).read() for member in archive}


MEMBERS = read_members()
EXPECTED = json.loads(MEMBERS["expected.json"])


async def restore_objects(client, release):
    for name, content in read_members(release).items():
        if name.startswith("store/"):
            _, bucket, key = name.split("/", 2)
            await client.put(Location(bucket, key), content)


@contextmanager
def open_released_store(directory, release="0.1.0"):
    """Yield the platform of an emulator on `directory` with the release's objects.

    Its watchdog never fires, so the stored schedule submits nothing by itself.
    """
    config = EmulatorConfig(**INSTANT_EMULATOR, bucket_count=2, watchdog_interval_seconds=1e6)
    with open_local_emulator(directory, config) as platform:
        asyncio.run(restore_objects(Connection(platform).client, release))
        yield platform


def extract_export(directory, model_type):
    """Write the release's export of `model_type` and `holdout.tsv` to `directory`."""
    for name, content in MEMBERS.items():
        if name.startswith(f"exports/{model_type}/") or name == "holdout.tsv":
            (directory / Path(name).name).write_bytes(content)
