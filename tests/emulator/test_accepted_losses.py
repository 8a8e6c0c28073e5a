"""A store machine whose loss the operator has accepted."""

import asyncio

import pytest

from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.machines.revision_check import RevisionCheck
from scatterfit.emulator.store.revisions import Revision, Revisions
from scatterfit.errors import EmulatorError


@pytest.mark.xfail(strict=True, raises=EmulatorError, reason="nothing records an accepted loss")
def test_restored_peer_does_not_stop_a_machine_whose_loss_was_accepted(tmp_path, monkeypatch):
    check = RevisionCheck(tmp_path, ("a",), {"b": "peer"}, generate_credentials())
    accepted = Revisions([Revision("peer", 2)], {})
    restored = Revisions([Revision("peer", 1)], {"a": Revision("lost", 1)})
    for revisions in (accepted, restored):
        monkeypatch.setattr(check, "_fetch_peer", {"peer": revisions}.get)
        assert asyncio.run(check.check_directory()) == {"peer": revisions}
