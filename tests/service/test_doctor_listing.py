"""`doctor` waits longer for the client's listing than for the function's."""

import asyncio

import pytest

from scatterfit.service.doctor import input_access


@pytest.mark.parametrize(("is_function", "expected_state"), [(True, "warning"), (False, "ok")])
def test_only_the_function_abandons_a_slow_listing(monkeypatch, is_function, expected_state):
    async def list_slowly(patterns, client):
        await asyncio.sleep(0.01)
        return []

    monkeypatch.setattr(input_access, "LISTING_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(input_access, "list_input_files", list_slowly)
    check, _ = asyncio.run(input_access.list_sample_files(None, "s3://logs/day", is_function))
    assert check.state == expected_state
