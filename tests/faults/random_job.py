"""A job for real processes under `chaos`, with every setting drawn from a seed."""

from random import Random

import tomli_w
from msgspec import UNSET

import scatterfit
from scatterfit.config.job import ResolvedWorkers
from scatterfit.core.grid import MAX_ONE_LEVEL_SHARD_COUNT
from simulation.jobs import TORCH_TYPES, draw_job, draw_optional_keys
from simulation.logs import create_log_files
from tests.faults.checked_run import open_fault_free_emulator

LARGE_ROW_COUNT = 400_000
"""With 39 fields, this is above the size up to which an input is counted and staged whole."""
BASE_RUN_PLACEHOLDER = "base"


def draw_chaos_job(seed, max_shard_count=64):
    """Return a `RandomJob` with all tables. `write_random_job` fills in `warm_start_run`."""
    random = Random(seed)
    two_level_count = random.randint(MAX_ONE_LEVEL_SHARD_COUNT + 1, 64)
    shard_count = min(max_shard_count, random.choice([1, 2, 3, 5, 8, 13, two_level_count]))
    row_count = random.choice([5000, 20_000, 20_000, LARGE_ROW_COUNT])
    job = draw_job(random, shard_count, random.randint(2, 6), row_count)
    job.tables["workers"] = _draw_workers(random, shard_count, job.tables["model"]["type"])
    is_shuffled = job.tables["data"].get("shuffle", job.logs.workload.row_order == "campaign")
    if row_count == LARGE_ROW_COUNT and is_shuffled:
        # A shuffled epoch takes 4,096 requests, so one task can outlast a short lifetime.
        job.tables["workers"]["lifetime_seconds"] = 900
    job.tables["limits"] = draw_optional_keys(
        random,
        deadline_seconds=[30, 1000],
        max_cost_usd=[5, 100],
        stall_timeout_seconds=[60, 300],
        max_attempt_count=[20, 100],
    )
    job.tables["emulator"] = {"faults": "chaos", "seed": seed, **_draw_emulator(random)}
    job.tables["emulator"]["rules"] = _draw_damage(random, job.tables["training"]["round_count"])
    if random.random() < 0.2:
        job.tables["warm_start_run"] = BASE_RUN_PLACEHOLDER
    is_gated = job.tables["data"]["holdout"] and job.tables["model"]["type"] != "torch"
    if is_gated and random.random() < 0.3:
        job.tables["registry"] = _draw_registry(random)
    job.tables["emulator"]["rules"] += _draw_final_damage(
        random, job.tables["training"]["round_count"]
    )
    # A generator of its own keeps the other draws of recorded seeds.
    later_random = Random(f"{seed}/later keys")
    if job.tables["model"]["type"] not in TORCH_TYPES:
        updates = ["broadcast", "working-sets", "working-sets"]
        job.tables["workers"] |= draw_optional_keys(later_random, update=updates)
    if "registry" in job.tables:
        job.tables["registry"] |= draw_optional_keys(later_random, late_rows=["train", "skip"])
    job.tables["emulator"] |= draw_optional_keys(Random(f"{seed}/hosts"), host_speeds=["recorded"])
    return job


def draw_join_workers(job):
    """Return the join's own fleet for most jobs with `data.row_id`. No job key selects one."""
    random = Random(f"{job.emulator.seed}/fleets")
    count = random.choice([0, 1, 3, 10])
    if not count:
        return UNSET
    return ResolvedWorkers(
        count=count, memory_mb=1280, lifetime_seconds=job.workers.lifetime_seconds
    )


def write_random_job(directory, seed, max_shard_count=64):
    """Write the logs and the job file, and train the base of a warm start without faults."""
    tables, logs = draw_chaos_job(seed, max_shard_count)
    for name, data in create_log_files(logs).items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_bytes(data)
    path = directory / "job.toml"
    if tables.pop("warm_start_run", None):
        tables["warm_start_run"] = _train_base_run(path, tables)
    path.write_text(tomli_w.dumps(tables))
    return path


def _train_base_run(path, tables):
    path.write_text(tomli_w.dumps({name: tables[name] for name in tables.keys() - {"registry"}}))
    job = scatterfit.load_job(path)
    with open_fault_free_emulator(job, path.parent / ".scatterfit") as platform:
        return scatterfit.train(job, platform=platform).run_id


def _draw_workers(random, shard_count, model_type):
    """A lifetime must leave time to import the model's libraries on a busy machine."""
    short_lifetime = 15 if model_type in ("fm", "linear") else 40
    return {
        "count": random.randint(-(-shard_count // 8), min(shard_count, 12)),
        "lifetime_seconds": random.choice([short_lifetime, 2 * short_lifetime, 900]),
        **draw_optional_keys(random, memory_mb=[3008, 4096]),
    }


def _draw_emulator(random):
    optional_keys = draw_optional_keys(
        random,
        watchdog_interval_seconds=[5, 20],
        latency=["express", "none"],
        reads_per_second=[0, 1000],
        writes_per_second=[0, 300],
        worker_bytes_per_second=[0, 20e6],
        concurrency_quota=[32],
        cold_start_seconds=[0, 1],
        idle_timeout_seconds=[3, 30],
    )
    return {
        "bucket_count": random.choice([1, 3, 8]),
        "store_process_count": random.choice([1, 2]),
        **optional_keys,
    }


def _draw_damage(random, round_count):
    """Return rules that damage a record and a slice at rest, after their commit.

    They are not part of the preset, after which `verify` must find nothing.
    """
    version = random.randint(1, round_count - 1)
    commit_backup = f"backups/commit-{version:04}"
    record, backup = random.choice(
        [
            ("spec.json", "backups/run"),
            ("backups/epoch-0000", "backups/epoch-0000"),
            (f"manifests/{version:04}.json", commit_backup),
        ]
    )
    faults = ["corrupt_object", "deleted_object"]
    rules = [
        {"fault": random.choice(faults), "method": "GET", "key": record, "after": backup},
        {
            "fault": random.choice(faults),
            "method": "GET",
            "key": f"versions/{version:04}/",
            "after": commit_backup,
        },
    ]
    if random.random() < 0.5:  # A replacement needs the slices that the live worker has in memory.
        rules.append({"fault": "kill", "key": f"rounds/{version + 1:04}/", "after": commit_backup})
    return rules


def _draw_final_damage(random, round_count):
    """Return rules that damage the last version, a backup and the registry's copy."""
    commit_backups = [f"backups/commit-{index:04}" for index in (round_count, round_count + 1)]
    other_backups = ["backups/epoch-0001", "backups/promotion", "backups/registry/"]
    rules = [
        {
            "method": "GET",
            "key": f"^runs/.*/versions/{round_count:04}/",
            "after": commit_backups[0],
        },
        {"method": "PUT", "key": random.choice(commit_backups + other_backups)},
        {"method": "PUT", "key": "^models/.*/" + random.choice(["versions", "spec", "result"])},
    ]
    return [
        {"fault": random.choice(["corrupt_object", "deleted_object"]), **rule} for rule in rules
    ]


def _draw_registry(random):
    table = draw_optional_keys(
        random,
        warm_start=[False],
        require_comparison=[False],
        max_normalized_entropy=[0.5, 2],
        max_calibration_ratio=[1.01, 10],
        max_log_loss_ratio=[1, 2],
        min_incumbent_auc=[0, 0.9],
        max_incumbent_calibration_ratio=[1.01, 10],
        max_first_positive_rate=[0.1, 1],
        min_row_ratio=[0, 1],
        min_presence_ratio=[0, 1],
        require_approval=[True],
        promote=[False],
        keep_count=[1],
    )
    # A separate generator leaves the other draws of each seed unchanged.
    return table | draw_optional_keys(Random(repr(table)), max_auc_gain_share=[1])
