"""What a server follows: an export that is replaced, or a registry."""

import tempfile
from collections.abc import Callable, Hashable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from scatterfit.core.concurrency import run_coroutine
from scatterfit.errors import StoreError, StoreUnavailableError
from scatterfit.models.serving.export import TrainedModel, check_trust, load_model
from scatterfit.models.serving.serving_input import PathLike, is_url, resolve_patterns
from scatterfit.nightly.registry import RegistryEntry
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.scheduling.operations import export_promoted, open_served_registry
from scatterfit.service.serving.store_access import StoreAccess, open_store_access

REGISTRY_PREFIX = "registry:"
LOCAL_POLL_SECONDS = 1.0
STORE_POLL_SECONDS = 10.0
"""Requests are billed."""


class ModelSource(Protocol):
    @property
    def poll_seconds(self) -> float:
        """The default interval between calls of `read_revision`."""

    def read_revision(self) -> Hashable:
        """Return a value that is new whenever the model changes, without reading the model."""

    def load_model(self) -> tuple[TrainedModel, Hashable]:
        """Return the current model, whole and verified, and its revision if that is known."""


@dataclass(frozen=True)
class _ExportSource:
    access: StoreAccess
    name: str
    trust_code: bool

    @property
    def poll_seconds(self) -> float:
        return STORE_POLL_SECONDS if is_url(self.name) else LOCAL_POLL_SECONDS

    def read_revision(self) -> Hashable:
        return self.access.find_tensor_file(self.name)

    def load_model(self) -> tuple[TrainedModel, Hashable]:
        if is_url(self.name):
            model, file = self.access.load_export(self.name)
            check_trust(model.description.model, self.name, self.trust_code)
            return model, file
        revision = self.read_revision()
        model = load_model(self.name, trust_code=self.trust_code)
        return model, revision if revision == self.read_revision() else None


@dataclass(frozen=True)
class _RegistrySource:
    connection: Connection
    name: str
    trust_code: bool
    poll_seconds: float = STORE_POLL_SECONDS

    def read_revision(self) -> Hashable:
        registry = open_served_registry(self.connection, self.name)
        return _get_revision(run_coroutine(registry.select_entry(None)))

    def load_model(self) -> tuple[TrainedModel, Hashable]:
        with tempfile.TemporaryDirectory(prefix="scatterfit-export-") as directory:
            entry = export_promoted(self.name, directory, platform=self.connection.platform)
            return load_model(directory, trust_code=self.trust_code), _get_revision(entry)


def _get_revision(entry: RegistryEntry) -> Hashable:
    """A restore of the whole store can give a number to another model."""
    return entry.number, entry.run_id


class _ReconnectingSource:
    """Opens its source again after a refusal, since a restarted emulator has new credentials."""

    def __init__(
        self, stack: ExitStack, open_source: Callable[[], AbstractContextManager[ModelSource]]
    ) -> None:
        self._stack = stack
        self._open_source = open_source
        self._source = stack.enter_context(open_source())

    @property
    def poll_seconds(self) -> float:
        return self._source.poll_seconds

    def read_revision(self) -> Hashable:
        try:
            return self._source.read_revision()
        except StoreUnavailableError:
            raise
        except StoreError:
            with ExitStack() as opened:
                self._source = opened.enter_context(self._open_source())
                self._stack.close()
                self._stack.push(opened.pop_all())
        return self._source.read_revision()

    def load_model(self) -> tuple[TrainedModel, Hashable]:
        return self._source.load_model()


@contextmanager
def open_model_source(
    model: PathLike, trust_code: bool, platform: PlatformSource
) -> Iterator[ModelSource]:
    """`model` is a directory, an s3:// URL or `registry:NAME`."""
    with ExitStack() as stack:
        yield _ReconnectingSource(stack, partial(_connect_source, model, trust_code, platform))


@contextmanager
def _connect_source(
    model: PathLike, trust_code: bool, platform: PlatformSource
) -> Iterator[ModelSource]:
    if str(model).startswith(REGISTRY_PREFIX):
        with open_connection(platform) as connection:
            yield _RegistrySource(connection, str(model).removeprefix(REGISTRY_PREFIX), trust_code)
    else:
        names = resolve_patterns([model])
        with open_store_access(platform, names) as access:
            yield _ExportSource(access, names[0], trust_code)
