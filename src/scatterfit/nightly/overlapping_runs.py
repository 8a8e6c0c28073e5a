"""Keeps a warm start from dropping the rows of a model that was promoted while it trained."""

import asyncio
from collections import defaultdict
from contextlib import suppress

from scatterfit.config.job import has_same_date, list_patterns
from scatterfit.config.nightly import format_date
from scatterfit.data.order.intervals import intersect_intervals, subtract_intervals
from scatterfit.data.order.times import merge_intervals
from scatterfit.errors import CorruptObjectError, InvalidJobError
from scatterfit.nightly.chain import Chain, add_run, describe_row_filter
from scatterfit.nightly.registry import Registry
from scatterfit.protocol.model_copies import open_promoted_model
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec


async def list_overlap_failures(run: Run, registry: Registry, last_number: int) -> list[str]:
    """Check the incumbent and its ancestors that the submission of `run` has not seen."""
    spec = run.spec
    if spec.job.warm_start_run is None or spec.last_model_number in (None, last_number):
        return []
    ancestor_id = None
    date = spec.job.run_date and format_date(spec.job.run_date)
    with suppress(CorruptObjectError, InvalidJobError):  # The comparison reports a lost incumbent.
        async for entry in registry.iterate_lineage(last_number):
            run_id = registry.get_run_id(entry)
            if entry.number <= (spec.last_model_number or 0) or run_id == spec.job.warm_start_run:
                break
            if run_id is None or ancestor_id not in (None, run_id):
                continue  # A later entry has replaced this model.
            other = (await open_promoted_model(run.client, spec.buckets, run_id)).spec
            if not await asyncio.to_thread(_can_replace, spec, other):
                return [
                    f"model {entry.number} was promoted after this run chose its base, and has "
                    f"trained on rows that this run lacks: train {date} again"
                ]
            if (ancestor_id := other.job.warm_start_run) is None:
                break
    return []


def _can_replace(spec: RunSpec, other: RunSpec) -> bool:
    """Return whether `spec` has all rows of `other`, or is a later repetition of its input."""
    config, other_config = spec.job.data, other.job.data
    if describe_row_filter(config) not in (None, describe_row_filter(other_config)):
        return False
    files, other_files = (add_run(Chain(), run_spec).files for run_spec in (spec, other))
    times_by_version = defaultdict(list)
    for file in files:
        times_by_version[file.version].append(file.intervals)
    if not any(
        subtract_intervals(file.intervals, merge_intervals(*times_by_version[file.version]))
        for file in other_files
    ):
        return True
    times = (merge_intervals(*(file.intervals for file in group)) for group in (files, other_files))
    return (
        has_same_date(spec.job, other.job)
        and (spec.listing_time or 0) > (other.listing_time or 0)
        and set(list_patterns(other_config.train)) <= set(list_patterns(config.train))
        and config.train_range == other_config.train_range
        and (config.time is None or bool(intersect_intervals(*times)))
    )
