"""The periods of an input, within which its rows may be mixed."""

from collections.abc import Sequence

from scatterfit.core.input_files import InputFile
from scatterfit.data.order.paths import parse_path_dates


def rank_periods(files: Sequence[InputFile]) -> tuple[int, ...]:
    """Return the rank of each file's period, or () if the files have no dates."""
    dates = parse_path_dates([file.name for file in files if file.size])
    if dates is None:
        return ()
    ranks = {date: rank for rank, date in enumerate(sorted(set(dates)))}
    remaining_dates = iter(dates)
    return tuple(ranks[next(remaining_dates) if file.size else dates[0]] for file in files)
