"""A store machine whose loss the operator has accepted."""

import asyncio

import pytest

from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.machines.revision_check import RevisionCheck
from scatterfit.emulator.store.revisions import (
    Announcement,
    Revision,
    Revisions,
    add_revision,
    read_revisions,
    record_announcement,
)
from scatterfit.errors import EmulatorError


def test_restored_peer_does_not_stop_a_machine_whose_loss_was_accepted(tmp_path, monkeypatch):
    check = RevisionCheck(tmp_path, ("a",), {"b": "peer"}, generate_credentials())
    accepted = Revisions([Revision("peer", 2)], {})
    restored = Revisions([Revision("peer", 1)], {"a": Revision("lost", 1)})
    for revisions in (accepted, restored):
        monkeypatch.setattr(check, "_fetch_peer", {"peer": revisions}.get)
        assert asyncio.run(check.check_directory()) == {"peer": revisions}


def test_restored_peer_records_the_writes_after_an_accepted_loss(tmp_path, monkeypatch):
    own_directory, peer_directory = tmp_path / "own", tmp_path / "peer"
    for directory in (own_directory, peer_directory):
        (directory / "staging").mkdir(parents=True)
    check = RevisionCheck(own_directory, ("a",), {"b": "peer"}, generate_credentials())
    monkeypatch.setattr(check, "_fetch_peer", lambda _: read_revisions(peer_directory))
    asyncio.run(check.check_directory())
    first = Announcement(("a",), add_revision(own_directory, "new"))
    record_announcement(peer_directory, Announcement(("a",), [Revision("lost", 1000)]))
    assert not record_announcement(peer_directory, first)
    asyncio.run(check.check_directory())
    second = Announcement(("a",), add_revision(own_directory, "new"))
    assert record_announcement(peer_directory, second)
    assert record_announcement(peer_directory, first)
    assert read_revisions(peer_directory).peers == {"a": Revision("new", 2)}


@pytest.mark.parametrize("old_history", [[], [Revision("peer", 1)]])
def test_current_directory_of_a_peer_revokes_what_an_old_one_confirmed(
    tmp_path, monkeypatch, old_history
):
    check = RevisionCheck(tmp_path, ("a",), {"b": "peer"}, generate_credentials())
    monkeypatch.setattr(check, "_fetch_peer", lambda _: Revisions(old_history, {}, "second"))
    asyncio.run(check.check_directory())
    current = Revisions([Revision("peer", 2)], {"a": Revision("lost", 1)}, "third")
    monkeypatch.setattr(check, "_fetch_peer", lambda _: current)
    with pytest.raises(EmulatorError, match="lacks writes"):
        asyncio.run(check.check_directory())
