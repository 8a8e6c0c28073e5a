"""Keeps the newest model of a source ready for requests."""

import logging
import threading
from collections.abc import Hashable
from typing import NamedTuple

from prometheus_client import CollectorRegistry, Counter, Gauge, Info

from scatterfit.models.serving.export import TrainedModel, warm_up_model
from scatterfit.service.serving.inference_protocol import Signature, describe_signature
from scatterfit.service.serving.model_sources import ModelSource

_logger = logging.getLogger(__name__)


class ServedModel(NamedTuple):
    model: TrainedModel
    signature: Signature

    @property
    def version(self) -> str:
        return self.model.description.model_digest


class ModelFollower:
    """A request reads `current` once, so it uses one model whatever replaces that meanwhile."""

    current: ServedModel

    def __init__(self, source: ModelSource, metrics: CollectorRegistry) -> None:
        """Raises if `source` has no usable model."""
        self._source = source
        self._revision: Hashable = None
        self._info = Info("scatterfit_model", "The served model.", registry=metrics)
        self._loads = Counter("scatterfit_model_loads", "Loaded models.", registry=metrics)
        self._failures = Counter(
            "scatterfit_model_poll_failures", "Failed polls and loads.", registry=metrics
        )
        self._poll_time = Gauge(
            "scatterfit_model_poll_timestamp_seconds",
            "When the served model was last known to be current.",
            registry=metrics,
        )
        self._refresh_model()

    def follow_source(self, poll_seconds: float, is_stopped: threading.Event) -> None:
        """Poll until `is_stopped`. After any failure, the current model stays."""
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
        if self._source.read_revision() != self._revision:
            model, revision = self._source.load_model()
            warm_up_model(model)
            self.current = ServedModel(model, describe_signature(model.description))
            run_id = model.description.metadata.get("run_id") or ""
            self._info.info({"version": self.current.version, "run_id": run_id})
            self._loads.inc()
            self._revision = revision
        self._poll_time.set_to_current_time()
