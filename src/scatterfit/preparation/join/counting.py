"""The last step of the join: the sum of the owners' summaries."""

from collections.abc import Sequence
from itertools import accumulate

import numpy as np

from scatterfit.config.data import DataConfig
from scatterfit.core.join_counts import EventCounts, FrequentId, JoinCounts
from scatterfit.data.arrow.row_keys import MIN_NAMED_KEY_SHARE
from scatterfit.preparation.join import checks
from scatterfit.preparation.join.cutoffs import locate_cutoff
from scatterfit.preparation.join.key_classes import KeyClasses, check_key_classes
from scatterfit.preparation.join.lost_events import check_lost_events, list_empty_hours
from scatterfit.preparation.join.messages import (
    HourCounts,
    LabelSummary,
    OwnerSummary,
    StreamDetails,
    join_integers,
    sum_hour_counts,
)
from scatterfit.preparation.join.spec import LabelJoin
from scatterfit.preparation.join.time_kernels import MINUTE

MIN_FREQUENT_ID_COUNT = 100
MIN_FREQUENT_ID_SHARE = 2 * MIN_NAMED_KEY_SHARE
"""Some source then has enough of the id's records to know its text."""


def count_results(
    join: LabelJoin, config: DataConfig, summaries: Sequence[OwnerSummary]
) -> JoinCounts:
    """Raises `InvalidInputError` if the streams do not fit together."""
    sources = [summary.source for summary in summaries]
    streams = zip(*(source.hour_counts for source in sources), strict=True)
    row_hours, *event_hours = map(sum_hour_counts, streams)
    details = list(zip(*(source.details for source in sources), strict=True))
    excluded_count = sum(part.excluded_count for part in details[0])
    labels = {}
    for index, (name, hours) in enumerate(zip(join.events, event_hours, strict=True), 1):
        checks.check_skipped_events(config, name, sum(s.skipped_counts[index] for s in sources))
        parts = [summary.labels[name] for summary in summaries]
        labels[name] = _count_label(config, hours, parts)
        if not len(row_hours.hours):  # The training reports that no row is selected.
            continue
        own_count = checks.estimate_own_event_count(config, row_hours, hours, excluded_count)
        checks.check_keys(config, name, parts, row_hours, hours, own_count)
        checks.check_delays(config, name, parts)
        checks.check_time_resolution(config, name, parts, row_hours)
        row_classes, event_classes = (_sum_key_classes(details[i]) for i in (0, index))
        check_key_classes(config, name, row_classes, event_classes, parts, own_count)
        filled_indices = {i for part in details[index] for i in part.file_indices}
        empty_hours = list_empty_hours(join.events[name].files, filled_indices)
        cutoff = labels[name].cutoff
        has_low_traffic = name in join.low_traffic_labels
        check_lost_events(config, name, parts, cutoff, empty_hours, has_low_traffic)
    checks.check_closed_rows(config, labels, min(s.first_training_time for s in sources))
    return JoinCounts(
        row_count=sum(summary.row_count for summary in summaries),
        duplicate_row_count=sum(summary.duplicate_row_count for summary in summaries),
        frequent_ids=_list_frequent_ids(summaries),
        labels=labels,
        source_ends=tuple(accumulate((source.end_position for source in sources), max)),
    )


def _list_frequent_ids(summaries: Sequence[OwnerSummary]) -> tuple[FrequentId, ...]:
    """Return the missing id and the most frequent other one, if each has many of the records."""
    total_count = sum(summary.record_count for summary in summaries)
    min_count = max(MIN_FREQUENT_ID_COUNT, MIN_FREQUENT_ID_SHARE * total_count)
    frequent_ids = []
    if (count := sum(summary.keyless_row_count for summary in summaries)) >= min_count:
        frequent_ids.append(FrequentId(None, count, total_count))
    count, *key = max(summary.most_frequent_key for summary in summaries)
    if count >= min_count:
        names = (name for s in summaries for *words, name in s.source.key_names if words == key)
        frequent_ids.append(FrequentId(str(next(names, "")), count, total_count))
    return tuple(frequent_ids)


def _sum_key_classes(parts: Sequence[StreamDetails]) -> KeyClasses:
    return KeyClasses(*np.sum([part.key_class_counts for part in parts], axis=0).tolist())


def _count_label(config: DataConfig, hours: HourCounts, parts: list[LabelSummary]) -> EventCounts:
    cutoff_hour = locate_cutoff(config, hours)
    cutoff = cutoff_hour.find_cutoff(join_integers(part.newest_times for part in parts))
    closed = slice(max(0, 1 + (cutoff - cutoff_hour.start_time) // MINUTE))
    event_count = sum(part.event_count for part in parts)
    return EventCounts(
        cutoff=cutoff,
        event_count=event_count,
        unmatched_event_count=event_count - sum(part.labelling_event_count for part in parts),
        closed_row_count=sum(sum(part.closed_row_counts[closed]) for part in parts),
        closed_positive_count=sum(sum(part.closed_positive_counts[closed]) for part in parts),
    )
