"""Keeps the newest model of a source ready for requests, with the newest lookup tables."""

import logging
import threading
from collections.abc import Callable, Hashable, Sequence
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import msgspec
from prometheus_client import CollectorRegistry, Counter, Gauge, Info

from scatterfit.data.schema import list_lookup_columns
from scatterfit.models.interface.family import get_row_options
from scatterfit.models.serving.export import TrainedModel, warm_up_model
from scatterfit.models.serving.lookup_tables import check_lookup_names
from scatterfit.models.serving.serving_input import select_latest_versions
from scatterfit.service.serving.inference_protocol import Signature, describe_signature
from scatterfit.service.serving.model_sources import ModelSource
from scatterfit.service.serving.table_follower import TableFollower

_logger = logging.getLogger(__name__)


class ServedModel(NamedTuple):
    model: TrainedModel
    signature: Signature

    @property
    def version(self) -> str:
        return self.model.description.model_digest


class ModelFollower:
    """A request reads `current` once, so it uses one model and one state of each table."""

    current: ServedModel

    def __init__(
        self, source: ModelSource, metrics: CollectorRegistry, tables: Sequence[TableFollower] = ()
    ) -> None:
        """Raises if `source` has no usable model, or if one of `tables` is unusable."""
        self._source = source
        self._tables = tables
        self._revision: Hashable = None
        self._model: TrainedModel | None = None
        """The newest model of `source`, without tables. It is served once it has those."""
        self._served_model: TrainedModel | None = None
        self._is_stale = True
        self._table_loads = Counter(
            "scatterfit_table_loads", "Loaded lookup tables.", ["lookup"], registry=metrics
        )
        self._info = Info("scatterfit_model", "The served model.", registry=metrics)
        self._loads = Counter("scatterfit_model_loads", "Loaded models.", registry=metrics)
        self._failures = Counter(
            "scatterfit_model_poll_failures", "Failed polls and loads.", registry=metrics
        )
        self._poll_time = Gauge(
            "scatterfit_model_poll_timestamp_seconds",
            "When the served model and its tables were last known to be current.",
            registry=metrics,
        )
        self._read_model()
        assert self._model is not None
        check_lookup_names([table.name for table in tables], self._model.description.data.lookups)
        self._refresh_model()

    def follow_source(self, poll_seconds: float, is_stopped: threading.Event) -> None:
        """Poll until `is_stopped`. After any failure, the current model and tables stay."""
        last_message = None
        while not is_stopped.wait(poll_seconds):
            try:
                self._refresh_model()
                last_message = None
            except Exception as error:
                self._failures.inc()
                if str(error) != last_message:
                    _logger.warning("note: still serving %s: %s", self.current.version, error)
                last_message = str(error)

    def _refresh_model(self) -> None:
        """The failure of one source does not keep the others from being refreshed."""
        refreshes: list[Callable[[], None]] = [self._read_model]
        refreshes += (partial(self._read_table, table) for table in self._tables)
        errors = []
        for refresh in refreshes:
            try:
                refresh()
            except Exception as error:
                errors.append(error)
        if self._is_stale:
            self._switch_model()
        if errors:
            raise errors[0]
        self._poll_time.set_to_current_time()

    def _read_model(self) -> None:
        if self._source.read_revision() != self._revision:
            self._model, self._revision = self._source.load_model()
            self._is_stale = True

    def _read_table(self, follower: TableFollower) -> None:
        assert self._model is not None
        config = self._model.description.data
        is_read = follower.name in list_lookup_columns(config, has_label=False)
        options = get_row_options(self._model.description.model)
        if is_read and follower.refresh_table(config, options):
            self._table_loads.labels(follower.name).inc()
            self._is_stale = True

    def _switch_model(self) -> None:
        """Serve the newest model with the newest tables, unless one of those lacks its columns."""
        assert self._model is not None
        description = self._model.description
        config = description.data
        tables = {}
        for follower in self._tables:
            if follower.name in list_lookup_columns(config, has_label=False):
                if (table := follower.get_table(config)) is None:
                    return
                tables[follower.name] = table
        # A table has only its latest versions, which a request's own time must not exclude.
        data = select_latest_versions(config, config.lookups)
        description = msgspec.structs.replace(description, data=data)
        model = replace(self._model, description=description, lookup_tables=tables)
        warm_up_model(model)
        self.current = ServedModel(model, describe_signature(description, tables))
        self._is_stale = False
        if self._model is not self._served_model:
            self._served_model = self._model
            run_id = description.metadata.get("run_id") or ""
            self._info.info({"version": self.current.version, "run_id": run_id})
            self._loads.inc()
