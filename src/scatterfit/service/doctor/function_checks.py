"""The checks that run inside the function, with its image and its role."""

import asyncio
import platform
import secrets
import time
from contextlib import suppress
from importlib import import_module
from importlib.metadata import PackageNotFoundError, version

from scatterfit.config.model_types import load_model_type
from scatterfit.core.concurrency import gather
from scatterfit.core.versions import KERNEL_VERSION
from scatterfit.errors import ScatterfitError
from scatterfit.models.families.pytorch.user_code import import_builder
from scatterfit.protocol.keys import KeyLayout
from scatterfit.service.connection import Connection
from scatterfit.service.doctor.results import Check, Diagnose, FunctionReport
from scatterfit.service.doctor.speed import measure_bandwidth, measure_cpu_time_factor
from scatterfit.storage.client import StoreClient
from scatterfit.storage.interface import Location
from scatterfit.storage.write_probe import check_conditional_writes

REQUIRED_MODULES = ("numpy", "numba", "pyarrow", "duckdb")
OPTIONAL_PACKAGES = ("torch", "deltalake", "pyiceberg")
PYTORCH_TYPES = ("dcn", "torch")
WRITE_TIMEOUT_SECONDS = 5
BANDWIDTH_TIMEOUT_SECONDS = 8
IMAGE_REMEDY = (
    "build the image from this release's Dockerfile, and run `scatterfit deploy --image` with it"
)


def list_versions() -> dict[str, str]:
    """Return the versions of this installation."""
    versions = {"kernels": str(KERNEL_VERSION), "python": platform.python_version()}
    for name in ("scatterfit", *REQUIRED_MODULES, *OPTIONAL_PACKAGES):
        with suppress(PackageNotFoundError):
            versions[name] = version(name)
    return versions


async def diagnose_function(connection: Connection, request: Diagnose) -> FunctionReport:
    """The speed is measured only if every check passes, so that a failure is reported quickly."""
    checks = [_check_image()]
    if checks[0].state == "failed":
        return FunctionReport(list_versions(), tuple(checks))
    checks.append(_check_model(request))
    # The role may delete under this prefix, and `prune --all` removes what a killed call leaves.
    run_id = f"doctor-{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}-{secrets.token_hex(4)}"
    prefixes = KeyLayout(run_id, connection.buckets).list_striped_prefixes("rounds")
    client = connection.client
    write_check, input_checks = await asyncio.gather(
        _check_writes(client, prefixes), _check_input(client, request)
    )
    checks += [write_check, *input_checks]
    if any(check.state == "failed" for check in checks):
        return FunctionReport(list_versions(), tuple(checks))
    bytes_per_second = None
    location = Location(prefixes[0].bucket, f"{prefixes[0].key}bandwidth-probe")
    with suppress(TimeoutError):
        async with asyncio.timeout(BANDWIDTH_TIMEOUT_SECONDS):
            bytes_per_second = await measure_bandwidth(client, location)
    await client.delete([location])
    factor = measure_cpu_time_factor()
    return FunctionReport(list_versions(), tuple(checks), factor, bytes_per_second)


def _find_import_error(name: str) -> str | None:
    try:
        import_module(name)
    except Exception as error:  # A damaged library can raise anything.
        return f"the function cannot import {name} ({type(error).__name__}: {error})"
    return None


def _check_image() -> Check:
    for message in filter(None, map(_find_import_error, REQUIRED_MODULES)):
        return Check("image", "failed", message, IMAGE_REMEDY)
    return Check("image", "ok", f"the function imports its libraries on {platform.machine()}")


def _check_model(request: Diagnose) -> Check:
    try:
        load_model_type(request.model_type)
    except ScatterfitError as error:
        return Check("model", "failed", str(error), "install the type's package in the image")
    if request.model_type in PYTORCH_TYPES and (message := _find_import_error("torch")):
        remedy = "build the image with `--build-arg EXTRAS=torch`, and deploy it"
        return Check("model", "failed", message, remedy)
    if request.builder:
        try:
            import_builder(request.builder, request.import_directory)
        except ScatterfitError as error:
            detail = f"the function cannot import model.builder ({error.__cause__!r})"
            remedy = (
                "build the image with the builder's libraries and with "
                "`--build-context user-code=DIRECTORY`, and deploy it"
            )
            return Check("model", "failed", detail, remedy)
    return Check("model", "ok", f"the function has type {request.model_type!r}")


async def _check_writes(client: StoreClient, prefixes: list[Location]) -> Check:
    name = "conditional writes"
    try:
        async with asyncio.timeout(WRITE_TIMEOUT_SECONDS):
            probes = await gather(check_conditional_writes(client, prefix) for prefix in prefixes)
            await client.delete(probes)
    except (ScatterfitError, TimeoutError) as error:
        detail = str(error) or client.get_retried_error() or "the store does not respond"
        remedy = (
            "the function must reach a store that enforces If-None-Match, and may put and delete "
            "in its buckets: `scatterfit deploy` restores the buckets and the role"
        )
        return Check(name, "failed", detail, remedy)
    return Check(name, "ok", f"{len(prefixes)} buckets enforce them")


async def _check_input(client: StoreClient, request: Diagnose) -> list[Check]:
    # The listing needs the libraries that `_check_image` has imported.
    from scatterfit.service.doctor.input_access import check_reads, list_sample_files

    listings = await gather(list_sample_files(client, p, True) for p in request.patterns)
    checks = [check for check, _ in listings]
    if files := [*request.files, *(file for _, sample in listings for file in sample)]:
        checks.append(await check_reads(client, files))
    return checks
