"""What a server follows: an export that is replaced, or a registry."""

import tempfile
from collections.abc import Hashable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Protocol

from scatterfit.core.concurrency import run_coroutine
from scatterfit.models.serving.export import TrainedModel, check_trust, load_model
from scatterfit.models.serving.serving_input import PathLike, is_url, resolve_patterns
from scatterfit.nightly.registry import Registry
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.connection import Connection, open_connection
from scatterfit.service.scheduling.operations import export_promoted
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

    def load_model(self) -> TrainedModel:
        """Return the current model, whole and verified."""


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

    def load_model(self) -> TrainedModel:
        model = self.access.load_export(self.name) if is_url(self.name) else None
        model = model or load_model(self.name, trust_code=self.trust_code)
        check_trust(model.description.model, self.name, self.trust_code)
        return model


@dataclass(frozen=True)
class _RegistrySource:
    connection: Connection
    name: str
    trust_code: bool
    poll_seconds: float = STORE_POLL_SECONDS

    def read_revision(self) -> Hashable:
        connection = self.connection
        registry = Registry(connection.client, connection.buckets, self.name, is_read_only=True)
        return run_coroutine(registry.select_entry(None)).number

    def load_model(self) -> TrainedModel:
        with tempfile.TemporaryDirectory(prefix="scatterfit-export-") as directory:
            export_promoted(self.name, directory, platform=self.connection.platform)
            return load_model(directory, trust_code=self.trust_code)


@contextmanager
def open_model_source(
    model: PathLike, trust_code: bool, platform: PlatformSource
) -> Iterator[ModelSource]:
    """`model` is a directory, an s3:// URL or `registry:NAME`."""
    if str(model).startswith(REGISTRY_PREFIX):
        with open_connection(platform) as connection:
            yield _RegistrySource(connection, str(model).removeprefix(REGISTRY_PREFIX), trust_code)
    else:
        names = resolve_patterns([model])
        with open_store_access(platform, names) as access:
            yield _ExportSource(access, names[0], trust_code)
