"""Commands that stand in for real logs and a real cloud."""

import os
import shlex
from pathlib import Path
from typing import Annotated, Literal

import typer
from msgspec.structs import asdict

import scatterfit
from scatterfit.cli.application import app
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.config.job import load_table
from scatterfit.config.local_paths import expand_local_path
from scatterfit.errors import InvalidJobError
from scatterfit.platforms.local.servers import prepare_function_directory, serve_emulator
from scatterfit.platforms.selection import (
    LOCAL_DIRECTORY,
    PLATFORM_VARIABLE,
    load_external_store,
    load_platform,
)
from scatterfit.synthetic.retail_workload import RetailWorkload
from scatterfit.synthetic.streams.workload import StreamWorkload
from scatterfit.synthetic.wide.workload import WideWorkload
from scatterfit.synthetic.workload import Workload

DEFAULT = Workload()
RETAIL_DEFAULT = RetailWorkload()
DISPATCH_PORT = 9002
LINK_PORT = 9003


@app.command("generate")
def generate_logs(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="The output directory.")],
    row_count: Annotated[int, typer.Option(help="The number of training rows.")],
    holdout_row_count: Annotated[
        int | None,
        typer.Option(help="The number of holdout rows. Default: a tenth, at most 2 million."),
    ] = None,
    file_count: Annotated[
        int | None,
        typer.Option(help="The number of training files. Default: one per million rows."),
    ] = None,
    compress: Annotated[bool, typer.Option("--gzip", help="Write gzip files.")] = False,
    seed: Annotated[int, typer.Option(help="Selects the true model and the rows.")] = DEFAULT.seed,
    numeric_field_count: Annotated[
        int, typer.Option(help="The number of integer columns.")
    ] = DEFAULT.numeric_field_count,
    categorical_field_count: Annotated[
        int, typer.Option(help="The number of hexadecimal columns.")
    ] = DEFAULT.categorical_field_count,
    click_rate: Annotated[
        float, typer.Option(help="The expected fraction of positive rows.")
    ] = DEFAULT.click_rate,
    skew: Annotated[float, typer.Option(help="The Zipf exponent.")] = DEFAULT.skew,
    correlation: Annotated[
        float, typer.Option(help="The fraction of correlated fields.")
    ] = DEFAULT.correlation,
    drift: Annotated[
        float, typer.Option(help="How much the true model changes over time, from 0 to 1.")
    ] = DEFAULT.drift,
    row_order: Annotated[
        Literal["time", "campaign"], typer.Option(help="The sort key: time or campaign.")
    ] = DEFAULT.row_order,
    workload_name: Annotated[
        Literal["criteo", "retail", "streams", "wide"],
        typer.Option(
            "--workload",
            help="Criteo text, a shop's nested Parquet, raw streams, or those with lookup tables.",
        ),
    ] = "criteo",
    day_count: Annotated[
        int | None,
        typer.Option(help="The days with training rows. Default: 7 for retail, otherwise 14."),
    ] = None,
    negative_rate: Annotated[
        float, typer.Option(help="For retail: the kept fraction of training rows without a click.")
    ] = RETAIL_DEFAULT.negative_rate,
) -> None:
    """Write synthetic logs and a job file. The job file's path is printed."""
    workload = Workload(
        seed=seed,
        numeric_field_count=numeric_field_count,
        categorical_field_count=categorical_field_count,
        click_rate=click_rate,
        skew=skew,
        correlation=correlation,
        drift=drift,
        row_order=row_order,
    )
    days = {} if day_count is None else {"day_count": day_count}
    retail_workload = RetailWorkload(seed=seed, negative_rate=negative_rate, **days)
    workloads: dict[str, Workload | RetailWorkload | StreamWorkload] = {
        "criteo": workload,
        "retail": retail_workload,
        "streams": StreamWorkload(seed=seed, **days),
        "wide": WideWorkload(seed=seed, **days),
    }
    defaults = asdict(DEFAULT) | asdict(RETAIL_DEFAULT)
    for name, value in (asdict(workload) | asdict(retail_workload)).items():
        if value != defaults[name] and not hasattr(workloads[workload_name], name):
            option = name.replace("_", "-")
            raise InvalidJobError(f"--{option} does not apply to --workload {workload_name}")
    job_path = scatterfit.generate_logs(
        directory,
        row_count,
        workload=workloads[workload_name],
        holdout_row_count=holdout_row_count,
        file_count=file_count,
        compress=compress,
    )
    print(job_path)


@app.command("emulator")
def run_emulator(
    directory: Annotated[Path, typer.Option(help="Where the data is kept.")] = LOCAL_DIRECTORY,
    config_path: Annotated[
        Path | None,
        typer.Option("--config", metavar="FILE", help="A TOML file with the keys of [emulator]."),
    ] = None,
    host: Annotated[str, typer.Option(help="The address of this machine.")] = "127.0.0.1",
    store_port: Annotated[
        int, typer.Option(min=0, max=65535, help="The S3 port. 0 selects a free one.")
    ] = 0,
    function_port: Annotated[
        int, typer.Option(min=0, max=65535, help="The Lambda port. 0 selects a free one.")
    ] = 0,
    platform_path: Annotated[
        Path | None,
        typer.Option(
            "--platform",
            metavar="FILE",
            help="Be one of several machines: serve the endpoints in FILE that name --host.",
        ),
    ] = None,
    listen_address: Annotated[
        str | None, typer.Option("--listen", help="With --platform: bind this instead of --host.")
    ] = None,
    worker_core_count: Annotated[
        float, typer.Option(min=0, help="With --platform: the cores for workers. 0 runs none.")
    ] = 0,
    dispatch_port: Annotated[
        int, typer.Option(min=1, max=65535, help="With --platform: the same on all machines.")
    ] = DISPATCH_PORT,
    link_port: Annotated[
        int, typer.Option(min=0, max=65535, help="With --platform: for bandwidth limits.")
    ] = LINK_PORT,
) -> None:
    """Run the object-store and function emulators until interrupted.

    If --platform or SCATTERFIT_PLATFORM names an external store, run only the functions for it.
    """

    def announce_platform(path: Path) -> None:
        print(f"export {PLATFORM_VARIABLE}={shlex.quote(str(path))}", flush=True)

    config = load_table(config_path, EmulatorConfig) if config_path else EmulatorConfig()
    directory = expand_local_path(directory)
    external_path = expand_local_path(platform_path or os.environ.get(PLATFORM_VARIABLE, ""))
    external = load_external_store(external_path) if external_path.is_file() else None
    if platform_path is None or external is not None:
        if listen_address or worker_core_count:
            raise InvalidJobError(
                "--listen and --worker-core-count require --platform with a function.endpoint"
            )
        serve_emulator(
            prepare_function_directory(directory) if external else directory,
            config,
            host,
            store_port,
            function_port,
            lambda path: announce_platform(external_path.absolute() if external else path),
            external,
        )
        return
    if store_port or function_port:
        raise InvalidJobError("--platform excludes --store-port and --function-port: it has both")
    from scatterfit.platforms.local.machines import Machine, serve_machine  # Slow to import.

    machine = Machine(
        directory=directory,
        config=config,
        platform=load_platform(platform_path),
        host=host,
        listen_address=listen_address or host,
        worker_core_count=worker_core_count,
        dispatch_port=dispatch_port,
        link_port=link_port,
    )
    serve_machine(machine, lambda: announce_platform(external_path.absolute()))
