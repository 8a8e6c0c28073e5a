"""The random jobs of the fault sweeps vary every key of the job file."""

from collections import defaultdict
from typing import get_args

import msgspec
import pytest

from scatterfit.config.job import Job, convert_table
from scatterfit.config.section import ConfigSection
from simulation.chaos import create_chaos_scenario
from simulation.faults import FAULT_KINDS
from tests.faults.random_job import draw_chaos_job

SEEDS = range(1000)
EXCLUDED_KEYS = {
    "store": "it replaces the emulator, which injects the faults",
    "function": "it replaces the emulator, which injects the faults",
    "warm_start_version": "it needs a run of an earlier release",
    "schedule": "only `scatterfit schedule` reads it",
    "emulator.faults": "it is always `chaos`",
    "emulator.rules": "they are faults, not settings",
    "emulator.record_history": "the checker needs the history",
    "training.tune": "it applies only to larger inputs, and before a run starts",
    "training.tuned": "tuning sets it",
    "model.pinned": "the submission sets it",
    "data.weight_kind": "it selects defaults before a run starts",
    "data.max_search_mb": "it applies only to larger inputs, and before a run starts",
    "data.spellings": "it selects value rules before a run starts",
    "data.features": "inspection sets it",
    "data.is_holdout": "inspection sets it",
    "data.undelayed_labels": "inspection sets it",
    "data.path_templates": "load_job sets it",
    "data.undated_event_filters": "load_job sets it",
    "data.table_schemas": "inspection sets it",
}
UNSIMULATED_KEYS = {
    "emulator": "`Scenario` has the platform's settings",
    "registry": "promotion follows the run, and is not simulated",
    "warm_start_run": "a model reads its base version from a thread",
}


def list_keys(table_type, prefix=""):
    keys = []
    for field in msgspec.structs.fields(table_type):
        is_collection = field.name in ("rules", "events", "lookups")
        types = [] if is_collection else [field.type, *get_args(field.type)]
        tables = [t for t in types if isinstance(t, type) and issubclass(t, ConfigSection)]
        key = prefix + field.name
        keys += list_keys(tables[0], f"{key}.") if tables else [key]
    return keys


def list_constant_keys(jobs, excluded_keys):
    values = defaultdict(set)
    keys = [key for key in list_keys(Job) if not {key, key.split(".")[0]} & excluded_keys.keys()]
    for tables in jobs:
        job = convert_table(tables, Job, "job")
        for key in keys:
            table_name, _, name = key.rpartition(".")
            if table := getattr(job, table_name, None) if table_name else job:
                values[key].add(repr(getattr(table, name)))
    return [key for key in keys if len(values[key]) < 2]


def draw_simulated_jobs():
    for scenario in map(create_chaos_scenario, SEEDS):
        if scenario.real_job is not None:
            workers = {
                "count": scenario.worker_count,
                "memory_mb": scenario.memory_mb,
                "lifetime_seconds": scenario.lifetime_seconds,
                "update": "working-sets" if scenario.has_working_sets else None,
            }
            limits = msgspec.structs.asdict(scenario.limits)
            yield scenario.real_job.tables | {"workers": workers, "limits": limits}


def test_chaos_on_real_processes_varies_every_key():
    """Draw a new key in simulation/jobs.py or tests/faults/random_job.py, or exclude it above."""
    jobs = (draw_chaos_job(seed).tables for seed in SEEDS)
    assert list_constant_keys(jobs, EXCLUDED_KEYS) == []


def test_the_simulation_varies_every_key():
    assert list_constant_keys(draw_simulated_jobs(), EXCLUDED_KEYS | UNSIMULATED_KEYS) == []


def test_the_simulation_draws_every_fault_of_the_emulator():
    kinds = {fault.kind for seed in SEEDS for fault in create_chaos_scenario(seed).faults}
    assert kinds == set(FAULT_KINDS)


def test_a_key_that_is_never_drawn_is_reported():
    jobs = [draw_chaos_job(seed).tables for seed in SEEDS]
    for tables in jobs:
        tables["data"].pop("shuffle", None)
    assert list_constant_keys(jobs, EXCLUDED_KEYS) == ["data.shuffle"]


@pytest.mark.parametrize("key", EXCLUDED_KEYS | UNSIMULATED_KEYS)
def test_an_excluded_key_exists(key):
    assert any(key in (name, name.split(".")[0]) for name in list_keys(Job))
