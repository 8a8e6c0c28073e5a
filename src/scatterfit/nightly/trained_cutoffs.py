"""Records the cutoff up to which a chain has trained on its open rows. See journal/open-rows.md."""

from collections.abc import Mapping, Sequence

from scatterfit.core.labels import TrainedCutoff
from scatterfit.data.labels.maturity import list_closed_times
from scatterfit.data.order.intervals import Intervals, intersect_intervals, subtract_intervals
from scatterfit.protocol.inputs import Inputs

MAX_CUTOFF_COUNT = 256
"""Each run leaves an entry for the times that the next one does not select. The oldest expire."""

Cutoffs = dict[int, tuple[TrainedCutoff, ...]]


def add_trained_cutoffs(
    earlier: Cutoffs, inputs: Inputs, cutoffs: Mapping[str, int], times: Intervals
) -> Cutoffs:
    """Return `Chain.trained_cutoffs` after a run that has selected the rows of `times`."""
    config = inputs.train.config
    closed_times = list_closed_times(config, cutoffs)
    result = dict(earlier)
    for name in inputs.join.delayed_labels if inputs.join else ():
        index = config.label_names.index(name)
        condition_index = config.label_names.index(config.conditional_labels[name])
        open_times = subtract_intervals(closed_times[condition_index], closed_times[index])
        trained_times = intersect_intervals(times, open_times)
        cutoff = cutoffs[name] - config.events[name].lateness_microseconds
        result[index] = _raise_cutoffs(earlier.get(index, ()), trained_times, cutoff)
    return result


def _raise_cutoffs(
    earlier: Sequence[TrainedCutoff], times: Intervals, cutoff: int
) -> tuple[TrainedCutoff, ...]:
    """A run with a lower cutoff than an earlier one has trained nothing of that one's rows."""
    times = subtract_intervals(times, tuple(item[:2] for item in earlier if item.cutoff > cutoff))
    entries = [TrainedCutoff(start, end, cutoff) for start, end in times]
    for item in earlier:
        parts = subtract_intervals((item[:2],), times)
        entries += (TrainedCutoff(start, end, item.cutoff) for start, end in parts)
    return tuple(sorted(entries)[-MAX_CUTOFF_COUNT:])
