"""Reading the answers of a committed join."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from scatterfit.errors import DamagedVersionError
from scatterfit.protocol.join import open_joined_source


def test_only_the_first_cursor_waits_for_a_lost_answer(monkeypatch):
    version = MagicMock(read_slice=AsyncMock(side_effect=DamagedVersionError("run", 0, "missing")))
    version.manifest.revision.join.source_ends = [1]
    monkeypatch.setattr("scatterfit.protocol.join.open_version", AsyncMock(return_value=version))
    source = asyncio.run(open_joined_source(MagicMock(), MagicMock(), MagicMock(run=asyncio.run)))
    for file_index in range(3):
        with pytest.raises(DamagedVersionError):
            source.read_entries(0, file_index)
    assert version.read_slice.await_count == 1
