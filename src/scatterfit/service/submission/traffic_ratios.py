"""Measures the daily cycle of an hourly job's logs while the registry has no model of its hour."""

import datetime
from statistics import median_low

from scatterfit.config.job import Job, list_patterns
from scatterfit.config.nightly import expand_date_ranges, get_instant
from scatterfit.errors import InvalidInputError, InvalidJobError
from scatterfit.nightly.registry import Registry
from scatterfit.nightly.training_inputs import list_entries_of_hour
from scatterfit.service.connection import Connection
from scatterfit.service.submission.listing import list_input_files

DAY = datetime.timedelta(days=1)
LISTED_DAY_COUNT = 3
REFERENCE_MODEL_COUNT = 3


async def measure_traffic_ratios(
    connection: Connection, job: Job, last_number: int
) -> dict[int, float]:
    """Return `RunSpec.traffic_ratios`.

    Each ratio is of two intervals of one earlier day, so a later change of the format cancels out.
    A model that is a day old is no reference, because a lasting loss of rows would become usual.
    """
    data = job.data
    paths = list_patterns(data.train)
    has_dated_paths = set(paths) <= data.path_templates.keys()
    if job.run_date is None or job.hour is None or data.train_range or not has_dated_paths:
        return {}
    if data.filter:  # The bytes include the rows that it drops.
        return {}
    registry = Registry(connection.client, connection.buckets, job.name)
    if await list_entries_of_hour(job, registry, last_number):
        return {}
    instant = get_instant(job.run_date)
    references = {
        entry.number: get_instant(entry.run_date)
        for entry in await registry.list_recent_entries(last_number, REFERENCE_MODEL_COUNT)
        if entry.hour is not None and instant - DAY < get_instant(entry.run_date) < instant
    }
    templates = list(dict.fromkeys(data.path_templates[path][0] for path in paths))

    async def measure_size(date: datetime.datetime) -> int:
        try:
            files = await list_input_files(expand_date_ranges(templates, date), connection.client)
        except (InvalidInputError, InvalidJobError):  # The logs start later, or have expired.
            return 0
        return sum(file.size for file in files)

    ratios: dict[int, list[float]] = {}
    for day_count in range(1, LISTED_DAY_COUNT + 1) if references else ():
        if size := await measure_size(instant - day_count * DAY):
            for number, date in references.items():
                if reference_size := await measure_size(date - day_count * DAY):
                    ratios.setdefault(number, []).append(size / reference_size)
    return {number: median_low(values) for number, values in ratios.items()}
