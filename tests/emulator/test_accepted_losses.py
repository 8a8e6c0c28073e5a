"""A store machine whose loss the operator has accepted."""

import asyncio

import pytest
from msgspec.structs import replace

from scatterfit.emulator.auth import generate_credentials
from scatterfit.emulator.machines.revision_check import RevisionCheck
from scatterfit.emulator.store.revisions import (
    Announcement,
    MachineIdentity,
    Revision,
    Revisions,
    add_revision,
    read_revisions,
    record_announcement,
)
from scatterfit.emulator.store.witnesses import Witnesses
from scatterfit.errors import EmulatorError


def test_restored_peer_does_not_stop_a_machine_whose_loss_was_accepted(tmp_path, monkeypatch):
    check = RevisionCheck(tmp_path, ("a",), {"b": "peer"}, generate_credentials())
    accepted = Revisions([Revision("peer", 2)], {}, "first")
    restored = Revisions([Revision("peer", 1)], {"a": Revision("lost", 1)}, "second")
    for revisions in (accepted, restored):
        monkeypatch.setattr(check, "_fetch_peer", {"peer": revisions}.get)
        assert asyncio.run(check.check_directory()) == {"peer": revisions}


def test_restored_peer_records_the_writes_after_an_accepted_loss(tmp_path, monkeypatch):
    own_directory, peer_directory = tmp_path / "own", tmp_path / "peer"
    for directory in (own_directory, peer_directory):
        (directory / "staging").mkdir(parents=True)
    check = RevisionCheck(own_directory, ("a",), {"b": "peer"}, generate_credentials())
    start_ids = iter(["first", "second"])
    monkeypatch.setattr(
        check,
        "_fetch_peer",
        lambda _: replace(read_revisions(peer_directory), start_id=next(start_ids)),
    )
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


@pytest.mark.parametrize(
    ("is_own_start", "peer_start_id"), [(True, "first"), (False, "first"), (True, "second")]
)
def test_directory_that_is_restored_under_its_server_is_not_accepted(
    tmp_path, monkeypatch, is_own_start, peer_start_id
):
    check = RevisionCheck(tmp_path, ("a",), {"b": "peer"}, generate_credentials())
    monkeypatch.setattr(check, "_fetch_peer", lambda _: Revisions([], {}, "first"))
    asyncio.run(check.check_directory())
    lost = Revision(check.identity.start_id if is_own_start else "earlier", 1)
    monkeypatch.setattr(check, "_fetch_peer", lambda _: Revisions([], {"a": lost}, peer_start_id))
    with pytest.raises(EmulatorError, match="lacks writes"):
        asyncio.run(check.check_directory())


def test_writes_to_a_restored_directory_do_not_overtake_the_lost_revision(tmp_path, monkeypatch):
    async def write_after_restore():
        witnesses = Witnesses(tmp_path, MachineIdentity("own", ("a",), ("peer",)), None)
        await witnesses.record_writes()
        (tmp_path / "revisions.json").unlink()
        with pytest.raises(OSError, match="older copy"):
            await witnesses.record_writes()

    (tmp_path / "staging").mkdir()
    monkeypatch.setattr("scatterfit.emulator.store.witnesses.fetch_report", lambda *_: True)
    asyncio.run(write_after_restore())
    assert read_revisions(tmp_path).history == []


def test_machine_stops_if_its_directory_is_restored_while_its_peer_is_down(tmp_path, monkeypatch):
    (tmp_path / "staging").mkdir()
    check = RevisionCheck(tmp_path, ("a",), {"b": "peer"}, generate_credentials())
    monkeypatch.setattr(check, "_fetch_peer", lambda _: None)
    add_revision(tmp_path, check.identity.start_id)
    backup = (tmp_path / "revisions.json").read_bytes()
    add_revision(tmp_path, check.identity.start_id)
    asyncio.run(check.check_directory())
    (tmp_path / "revisions.json").write_bytes(backup)
    with pytest.raises(EmulatorError, match="lacks writes of its running server"):
        asyncio.run(check.check_directory())
