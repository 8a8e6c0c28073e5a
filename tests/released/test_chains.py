"""The chains of earlier releases have no record, which is derived from their specs once."""

import asyncio
import datetime
import json

import pytest

import scatterfit
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.protocol.model_copies import open_model
from scatterfit.service.connection import Connection
from tests.released.archive import open_released_store, read_members
from tests.service.damage import list_locations


async def delete_ancestors(platform, run_id, locations):
    """Return the `data.train` of the ancestors, and the files of the remaining record."""
    connection = Connection(platform)
    model = run = await open_model(connection.client, connection.buckets, run_id)
    patterns = []
    while base_id := run.spec.job.warm_start_run:
        run = await open_model(connection.client, connection.buckets, base_id)
        patterns.append(run.spec.job.data.train)
        await connection.client.delete(item for item in locations if f"/{base_id}/" in item.key)
    return patterns, (await read_chain(model)).files


@pytest.mark.parametrize(
    "release", ["0.1.0", "f01f175", "64e03f7", "a154f47", "785eb06d", "4f0fb5a4"]
)
def test_next_night_records_the_files_of_all_released_ancestors(tmp_path, release):
    expected = json.loads(read_members(release)["expected.json"])
    date = expected.get("next_date") or expected["next_night"]["date"]
    job = scatterfit.load_job(expected["nightly_job"], datetime.date.fromisoformat(date))
    with open_released_store(tmp_path / "emulator", release) as platform:
        run_id = scatterfit.train(job, platform=platform).run_id
        locations = list_locations(platform, "")
        patterns, files = asyncio.run(delete_ancestors(platform, run_id, locations))
        assert len(files) > len(patterns) > 0
        for holdout in patterns:
            overrides = {
                "warm_start_run": run_id,
                "data.holdout": holdout,
                "data.holdout_fraction": None,
            }
            with pytest.raises(InvalidJobError, match="its chain has trained on"):
                scatterfit.plan(scatterfit.load_job(job, overrides=overrides), platform=platform)
