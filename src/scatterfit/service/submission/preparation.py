"""The steps of a submission, from a loaded job to a started run."""

import time

from msgspec.structs import replace

from scatterfit.config.job import Job
from scatterfit.config.platform import check_function_exists
from scatterfit.errors import InvalidJobError
from scatterfit.fleet.deaths import DeathWatcher
from scatterfit.nightly.missing_entries import restore_missing_entries
from scatterfit.nightly.model_pins import open_retained_model, pin_base
from scatterfit.planner.choice import list_larger_memory_sizes
from scatterfit.planner.limits import list_refusals
from scatterfit.planner.measurements import apply_stored_measurements
from scatterfit.planner.prediction import predict_run
from scatterfit.protocol.backups import create_both_copies
from scatterfit.protocol.keys import KeyLayout, count_striped_buckets
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.connection import Connection
from scatterfit.service.submission.compilation import (
    fill_kernel_cache,
    start_compilation,
)
from scatterfit.service.submission.defaults import (
    resolve_job,
)
from scatterfit.service.submission.freezing import freeze_job
from scatterfit.service.submission.start import create_run_id, create_spec, start_run
from scatterfit.service.submission.traffic_ratios import measure_traffic_ratios
from scatterfit.service.submission.uploads import upload_inputs


async def submit_job(connection: Connection, job: Job, watcher: DeathWatcher | None = None) -> Run:
    if connection.platform.shares_client_disk:
        start_compilation(job.model)
    spec = await prepare_spec(connection, job)
    client = connection.create_billed_client(spec.run_id)
    return await start_run(watcher or connection.platform.create_launcher(), client, spec)


async def prepare_spec(connection: Connection, job: Job) -> RunSpec:
    """Freeze the input and every open setting under a new run id, and upload local files."""
    last_model_number = None
    if job.registry is not None:
        last_model_number = await restore_missing_entries(
            connection.client, connection.buckets, job.name
        )
    listing_time = time.time()
    job, inputs, base_chain = await freeze_job(job, connection)
    environment = connection.platform.describe_environment(job.emulator)
    environment = await apply_stored_measurements(
        connection.client, connection.buckets[0], environment
    )
    declared_memory_mb = job.workers.memory_mb
    job, profile = resolve_job(job, inputs, connection.client, environment)
    if refusals := list_refusals(job, profile, environment):
        raise InvalidJobError("; ".join(refusals))
    larger_sizes = list_larger_memory_sizes(job, environment, declared_memory_mb)
    checkpoint_interval = predict_run(job, profile, environment).checkpoint_interval
    function = connection.platform.function
    check_function_exists(function, job.workers.memory_mb, job.workers.lifetime_seconds)
    bucket_count = count_striped_buckets(job.training.shard_count, len(connection.buckets))
    traffic_ratios = {}
    if last_model_number:
        traffic_ratios = await measure_traffic_ratios(connection, job, last_model_number)
    while True:
        run_id = create_run_id(job)
        keys = KeyLayout(run_id, connection.buckets[:bucket_count])
        if job.warm_start_run is not None:
            await pin_base(connection.client, connection.buckets, job.warm_start_run, run_id)
        if copies := await upload_inputs(connection, keys, inputs):
            break
    if connection.platform.shares_client_disk:
        fill_kernel_cache(job.model)
    if job.warm_start_run is not None:  # A pause can exceed `BASE_PIN_SECONDS`.
        await open_retained_model(connection.client, connection.buckets, job.warm_start_run)
    if base_chain is not None:
        await create_both_copies(
            connection.create_billed_client(run_id), keys.chain_copies, base_chain
        )
    return replace(
        create_spec(run_id, job, copies, connection.buckets, checkpoint_interval),
        striped_bucket_count=bucket_count,
        listing_time=listing_time,
        last_model_number=last_model_number,
        traffic_ratios=traffic_ratios,
        larger_memory_sizes_mb=larger_sizes,
    )
