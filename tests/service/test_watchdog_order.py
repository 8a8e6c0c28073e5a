"""Logging an outcome records the stall of an overdue run, so the watchdog restarts it first."""

import asyncio
from unittest.mock import AsyncMock, MagicMock

import pytest

from scatterfit.errors import StoreError
from scatterfit.service import events


def test_outcomes_are_logged_after_the_restarts_even_if_one_fails(monkeypatch):
    calls = []

    async def check_active_runs(*_):
        await asyncio.sleep(0.01)
        calls.append("restart")
        raise StoreError("another run is unreadable")

    async def log_outcomes(*_, **__):
        calls.append("log")

    monkeypatch.setattr(events, "check_active_runs", check_active_runs)
    monkeypatch.setattr(events, "list_schedule_names", AsyncMock(return_value=["clicks"]))
    monkeypatch.setattr(events, "list_active_runs", AsyncMock(return_value=[]))
    monkeypatch.setattr(events, "request_submission", AsyncMock())
    monkeypatch.setattr("scatterfit.service.scheduling.outcome_log.log_outcomes", log_outcomes)
    with pytest.raises(StoreError):
        asyncio.run(events.check_store(MagicMock(), 0.0))
    assert calls == ["restart", "log"]
