"""Runs the HTTP server, beside the thread that follows its model."""

import socket
import threading
from collections.abc import Callable
from functools import partial

import uvicorn
from prometheus_client import CollectorRegistry, ProcessCollector

from scatterfit.core.concurrency import start_daemon_thread
from scatterfit.errors import InvalidJobError
from scatterfit.models.serving.lookup_tables import LookupPaths
from scatterfit.models.serving.serving_input import PathLike, is_url, resolve_patterns
from scatterfit.platforms.selection import PlatformSource
from scatterfit.service.serving.http_application import create_application
from scatterfit.service.serving.loading import open_files
from scatterfit.service.serving.model_follower import ModelFollower
from scatterfit.service.serving.model_sources import STORE_POLL_SECONDS, open_model_source
from scatterfit.service.serving.table_follower import TableFollower

KEEP_ALIVE_SECONDS = 620
"""Longer than the idle timeouts of load balancers, so that they close a connection first."""
SHUTDOWN_TIMEOUT_SECONDS = 10


def serve(
    model: PathLike,
    *,
    lookups: LookupPaths | None = None,
    host: str = "127.0.0.1",
    port: int = 8000,
    name: str | None = None,
    poll_seconds: float | None = None,
    max_request_mb: float = 8,
    trust_code: bool = False,
    platform: PlatformSource = None,
    on_ready: Callable[[str], None] | None = None,
) -> None:
    """Answer requests of the Open Inference Protocol over HTTP, until SIGINT or SIGTERM.

    `model` is the directory or s3:// URL of an export, or `registry:NAME`. The server switches to
    each new model there, and to each new state of `lookups`, the tables in whose latest versions
    it looks up the keys of a request. `poll_seconds` defaults to 1 if all are local, or else to 10.
    `on_ready` gets the URL once connections are accepted. `port` 0 selects a free one.
    """
    for key, value in (("poll_seconds", poll_seconds), ("max_request_mb", max_request_mb)):
        if value is not None and not 0 < value < 1e6:
            raise InvalidJobError(f"{key} is {value}, expected more than 0 and less than 1e6")
    metrics = CollectorRegistry()
    ProcessCollector(registry=metrics)
    is_stopped = threading.Event()
    tables = [
        TableFollower(key, resolve_patterns(patterns), partial(open_files, platform))
        for key, patterns in (lookups or {}).items()
    ]
    has_urls = any(is_url(pattern) for table in tables for pattern in table.patterns)
    with open_model_source(model, trust_code, platform) as source:
        follower = ModelFollower(source, metrics, tables)
        config = uvicorn.Config(
            create_application(follower, metrics, name, int(max_request_mb * 2**20)),
            http="h11",  # httptools discards the body of a request that offers an upgrade.
            log_config=None,
            log_level="error",  # Each such request would log two warnings.
            access_log=False,
            proxy_headers=False,
            lifespan="off",
            ws="none",
            timeout_keep_alive=KEEP_ALIVE_SECONDS,
            timeout_graceful_shutdown=SHUTDOWN_TIMEOUT_SECONDS,
        )
        with _open_listener(host, port) as listener:
            if on_ready is not None:
                address = f"[{host}]" if ":" in host else host
                on_ready(f"http://{address}:{listener.getsockname()[1]}")
            interval = poll_seconds or (STORE_POLL_SECONDS if has_urls else source.poll_seconds)
            start_daemon_thread(follower.follow_source, interval, is_stopped)
            try:
                uvicorn.Server(config).run([listener])
            finally:
                is_stopped.set()


def _open_listener(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family)
    except OSError as error:
        raise InvalidJobError(f"cannot listen on {host}, port {port}: {error}") from None
