"""Which versions a cold worker downloads, and when."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock, call

import pytest

from scatterfit.core.concurrency import TaskScope
from scatterfit.models.interface.warm_start import apply_warm_start
from scatterfit.worker import replica


@pytest.mark.parametrize(("version", "expected"), [(0, b"base"), (1, b"later"), (5, b"later")])
def test_a_warm_started_replica_loads_one_version(version, expected, monkeypatch):
    base = Mock(slice_count=2, read_parameters=Mock(return_value=b"base"))
    later = Mock(manifest=Mock(round_index=version), read_section=AsyncMock(return_value=b"later"))
    monkeypatch.setattr(replica, "open_version", AsyncMock(return_value=later))
    monkeypatch.setattr(replica, "MAX_LOADED_FRACTION", 1.0)
    run = Mock(
        topology=Mock(shards=range(2), get_checkpoint=int), get_open_round_index=lambda: version + 1
    )
    runtime = SimpleNamespace(run_serially=AsyncMock(side_effect=lambda function: function()))

    async def load_model():
        """Finish only after the downloads of a later version, which must not wait for it."""
        while version and later.read_section.await_count < 2:
            await asyncio.sleep(0)
        return apply_warm_start(Mock(), base)

    async def load_replica():
        async with asyncio.timeout(30), TaskScope() as scope:
            model = scope.start(load_model())
            keeper = replica.ReplicaLoader(runtime, run, model, scope, MagicMock(), 0)
            return await keeper.get_replica(version)

    assert asyncio.run(load_replica()).load_slice.mock_calls == [
        call(0, expected),
        call(1, expected),
    ]
