"""`prune --abandon` in a store that refuses writes until something is deleted."""

import asyncio

from scatterfit.errors import StoreUnavailableError
from scatterfit.protocol.control import find_latest_control
from scatterfit.service.maintenance.pruning import prune_run
from scatterfit.service.runs.lifecycle import cancel_run
from tests.service.idle_runs import RecordingLauncher, start_idle_run


def test_abandon_deletes_the_inputs_of_a_cancelled_run_to_store_its_record():
    async def abandon_run():
        async def create_unless_full(location, data):
            if input_copy in store.objects:
                raise StoreUnavailableError("No space left on device")
            await create_object(location, data)

        run = await start_idle_run()
        store, input_copy = run.client.store, run.keys.get_uploaded_input("train-0")
        await store.put(input_copy, b"rows")
        await cancel_run(RecordingLauncher(), run)
        create_object, store.create = store.create, create_unless_full
        run.client.retry_timeout_seconds = 0
        await prune_run(RecordingLauncher(), run, abandon=True)
        assert (await find_latest_control(run)).state == "failed"

    asyncio.run(abandon_run())
