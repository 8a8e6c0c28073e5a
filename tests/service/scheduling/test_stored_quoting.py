"""Earlier releases stored the default of `data.quoting`, which is no declaration."""

import asyncio
from datetime import date

from msgspec.structs import replace

import scatterfit
from scatterfit.nightly.schedules import get_schedule_location, read_schedule
from scatterfit.protocol.records import encode_record
from scatterfit.service.connection import Connection
from scatterfit.service.scheduling.submission import _read_scheduled_job
from tests.service.scheduling.test_nights import JOB, platform  # noqa: F401 (a fixture)


def test_only_a_new_schedule_declares_standard_quoting(platform):  # noqa: F811
    job = JOB | {"data": JOB["data"] | {"quoting": "standard"}}
    scatterfit.schedule(job, first_date=date(2100, 1, 1), platform=platform)

    async def check_quoting():
        connection = Connection(platform)
        assert (await _read_scheduled_job(connection, "clicks")).data.quoting == "standard"
        arguments = connection.client, connection.buckets[0]
        schedule = await read_schedule(*arguments, "clicks")
        data = encode_record(replace(schedule, is_quoting_declared=False))
        await connection.client.put(get_schedule_location(connection.buckets[0], "clicks"), data)
        assert (await _read_scheduled_job(connection, "clicks")).data.quoting is None

    asyncio.run(check_quoting())
