"""Compares the settings that decide the models of two runs."""

from typing import Any

import msgspec
from msgspec.structs import replace

from scatterfit.config.job import describe_settings
from scatterfit.nightly.chain import get_version
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec


def list_changed_keys(spec: RunSpec, other: RunSpec) -> list[str]:
    """Return the job keys whose resolved values differ. Equal files may have different paths."""
    includes_paths = _list_file_versions(spec) != _list_file_versions(other)
    first, second = (_flatten_settings(run_spec, includes_paths) for run_spec in (spec, other))
    return [key for key in first | second if first.get(key) != second.get(key)]


def _list_file_versions(spec: RunSpec) -> list[set[str]]:
    groups = msgspec.json.decode(spec.inputs, type=Inputs).index_files().values()
    return [set(map(get_version, files)) for files in groups]


def _flatten_settings(spec: RunSpec, includes_paths: bool) -> dict[str, Any]:
    job = spec.job
    data = job.data
    if not includes_paths:
        events = {name: replace(table, input=()) for name, table in data.events.items()}
        lookups = {name: replace(table, input=()) for name, table in data.lookups.items()}
        data = replace(data, train=(), holdout=(), events=events, lookups=lookups)
    model = replace(job.model, import_directory=None)
    tables = describe_settings(replace(job, data=data, model=model, registry=None))
    settings = {
        f"{name}.{key}": value
        for name in ("data", "model", "training")
        for key, value in tables[name].items()
    }
    if model.pinned is not msgspec.UNSET:
        settings["model.builder"] = model.builder, model.pinned.source_digests
    return settings | {"warm_start_run": job.warm_start_run}
