"""A server polls a directory or a URL while exports to it advance, or are killed, at any step.

A server only reads, so each interleaving is an ascending choice among the states that the exports
pass through. A killed export leaves one of those states.
"""

import asyncio
import io
import itertools
import os
import shutil
import sys
import zlib
from pathlib import Path

import pytest
from prometheus_client import CollectorRegistry

import scatterfit
from scatterfit.models.serving import export
from scatterfit.models.serving.replacement import open_export_writer
from scatterfit.service.serving import model_follower
from scatterfit.service.serving.model_follower import ModelFollower
from scatterfit.service.serving.model_sources import open_model_source
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.test_overlapping_exports import Destination, exports  # noqa: F401

HISTORIES = [("large-0", "large-1"), ("large-0", "small-0", "large-0"), ("small-0", "small-1")]


@pytest.fixture(autouse=True)
def _skip_delays(monkeypatch):
    monkeypatch.setattr("scatterfit.protocol.visibility.RETRY_DELAYS_SECONDS", ())
    monkeypatch.setattr(model_follower, "warm_up_model", lambda model: None)


def write_export(source, directory):
    """Repeat the writes with which `source` was exported."""
    shard_paths = sorted(source.glob("table-*"))
    with open_export_writer(directory) as writer:
        for path in shard_paths:
            writer.add_shard(path.name, path.read_bytes())
        contents = ((source / name).read_bytes() for name in ("model.safetensors", "model.json"))
        writer.commit_export(*contents, {path.name for path in shard_paths})


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def hash_etags(objects):
    """As in S3, equal content has an equal ETag."""
    return {
        location: (data, info._replace(etag=f'"{zlib.crc32(data)}"'))
        for location, (data, info) in objects.items()
    }


class DirectoryHistory:
    """Has a copy of the directory for each state that it is in after a call of a C function."""

    def __init__(self, exports, names, monkeypatch):  # noqa: F811
        self.name, self.platform = "served", None
        self.states, self.files = [], []
        self.on_request = lambda: None
        write_export(exports[names[0]], directory := Path("written"))

        def record_state(_frame, event, _argument):
            if event == "c_return" and [files := read_files(directory)] != self.files[-1:]:
                self.states.append(shutil.copytree(directory, f"state-{len(self.states)}"))
                self.files.append(files)

        sys.setprofile(record_state)
        try:
            for name in names[1:]:
                write_export(exports[name], directory)
        finally:
            sys.setprofile(None)
        monkeypatch.setattr(os, "stat", self._wrap_function(os.stat))
        monkeypatch.setattr(io, "open", self._wrap_function(io.open))

    def _wrap_function(self, function):
        def call_function(path, *arguments, **options):
            if f"{self.name}/" in str(path):
                self.on_request()
            return function(path, *arguments, **options)

        return call_function

    def select_state(self, index):
        Path("link").symlink_to(self.states[index])
        Path("link").replace(self.name)


class UrlHistory:
    """Has the objects of the store after each request."""

    def __init__(self, exports, names, _monkeypatch):  # noqa: F811
        self.name, self.platform = "s3://toy/served", ToyPlatform()
        self.states, self.files = [], []
        self.on_request = lambda: None
        asyncio.run(self._record_states(Destination(exports), names))
        store = self.platform.store
        store.get, store.head = map(self._wrap_method, (store.get, store.head))

    async def _record_states(self, destination, names):
        await destination.reset_export(names[0])
        for name in names[1:]:
            exporter, has_ended = destination.start_export(name), False
            while not has_ended:
                has_ended = await exporter.send_requests(1)
                self.states.append(hash_etags(destination.store.objects))
                self.files.append(destination.read_files())
            assert exporter.has_succeeded()

    def _wrap_method(self, method):
        async def send_request(*arguments):
            self.on_request()
            return await method(*arguments)

        return send_request

    def select_state(self, index):
        self.platform.store.objects = self.states[index]


def list_distinct_states(history):
    """Return the index of each state in which a file of tensors has changed."""
    tensors = [
        {name: content for name, content in files.items() if name.endswith(".safetensors")}
        for files in history.files
    ]
    return [next(group) for _, group in itertools.groupby(range(len(tensors)), tensors.__getitem__)]


def poll_with_changes(history, source, states, request_indices, is_running):
    """Return the models after a poll and the next one, or None if that poll has too few requests.

    The state advances before each of `request_indices`. A running server has the first state.
    """
    history.select_state(0)
    follower = ModelFollower(source, CollectorRegistry()) if is_running else None
    history.select_state(states[0])
    changes = dict(zip(request_indices, states[1:], strict=True))
    indices = itertools.count()

    def advance_state():
        if (state := changes.pop(next(indices), None)) is not None:
            history.select_state(state)

    history.on_request = advance_state
    try:
        if follower:
            follower._refresh_model()
        else:
            follower = ModelFollower(source, CollectorRegistry())
    finally:
        history.on_request = lambda: None
    if changes:
        return None
    first_model = follower.current.model
    follower._refresh_model()
    return first_model, follower.current.model


def identify_model(model):
    return model.description.model_digest, model.parameters.tobytes()


def list_expected_models(exports, history):  # noqa: F811
    """Return the model whose tensor file each state has."""
    models = {
        (path / "model.safetensors").read_bytes(): identify_model(export.load_model(path))
        for path in exports.values()
    }
    return [models[files["model.safetensors"]] for files in history.files]


@pytest.mark.parametrize("history_type", [DirectoryHistory, UrlHistory])
@pytest.mark.parametrize("names", HISTORIES, ids=" ".join)
def test_server_has_a_whole_model_at_any_step_of_an_export(
    exports,  # noqa: F811
    monkeypatch,
    history_type,
    names,
):
    history = history_type(exports, names, monkeypatch)
    expected = list_expected_models(exports, history)
    pairs = itertools.combinations(list_distinct_states(history), 2)
    history.select_state(0)
    with open_model_source(history.name, False, history.platform) as source:
        for (first, last), is_running in itertools.product(pairs, [False, True]):
            for index in itertools.count():
                models = poll_with_changes(history, source, (first, last), [index], is_running)
                if models is None:
                    break
                assert identify_model(models[0]) in (expected[first], expected[last])
                assert identify_model(models[1]) == expected[last], (first, last, index)
            assert index > (0 if is_running else 3)


@pytest.mark.parametrize("history_type", [DirectoryHistory, UrlHistory])
def test_server_starts_while_a_model_is_replaced_and_restored(
    exports,  # noqa: F811
    monkeypatch,
    history_type,
):
    history = history_type(exports, HISTORIES[1], monkeypatch)
    expected = list_expected_models(exports, history)
    file_counts = [sum(name.startswith("table-") for name in files) for files in history.files]
    states = (0, file_counts.index(0), -1)
    history.select_state(0)
    with open_model_source(history.name, False, history.platform) as source:
        for indices in itertools.combinations(range(16), 2):
            if models := poll_with_changes(history, source, states, indices, False):
                assert identify_model(models[0]) in expected
                assert identify_model(models[1]) == expected[-1], indices


@pytest.mark.parametrize("names", HISTORIES, ids=" ".join)
def test_directory_of_an_export_that_is_killed_at_any_call_is_whole_and_is_cleaned(
    exports,  # noqa: F811
    monkeypatch,
    names,
):
    history = DirectoryHistory(exports, names, monkeypatch)
    expected = list_expected_models(exports, history)
    assert history.files[-1] == read_files(exports[names[-1]])
    for state, files, model in zip(history.states, history.files, expected, strict=True):
        assert identify_model(scatterfit.load_model(state)) == model
        assert "model.json" not in files or model[0].encode() in files["model.json"]
        write_export(exports["large-1"], state)
        assert read_files(Path(state)) == read_files(exports["large-1"])
