"""The partitions of input files that are no time, and therefore group the rows."""

from collections.abc import Iterable, Sequence

from scatterfit.data.date_notations import find_time_unit, is_date_value, is_time_name
from scatterfit.data.schema import fold_name, parse_partitions


def list_partition_values(
    paths: Sequence[str], time_keys: Iterable[str] = ()
) -> dict[str, list[str]]:
    """Return each path's value of the partition keys that vary and are not a time."""
    directories = [path.rpartition("/")[0] for path in paths]
    partitions = {name: parse_partitions(f"{name}/") for name in dict.fromkeys(directories)}
    keys = dict.fromkeys(key for values in partitions.values() for key in values)
    folded_time_keys = set(map(fold_name, time_keys))
    result = {}
    for key in keys:
        values = {values[key] for values in partitions.values() if key in values}
        is_time = fold_name(key) in folded_time_keys or _is_time_partition(key, values)
        if len(values) > 1 and not is_time:
            result[key] = [partitions[name].get(key, "") for name in directories]
    return result


def _is_time_partition(key: str, values: set[str]) -> bool:
    if is_time_name(key) or (find_time_unit(key) and "".join(values).isdecimal()):
        return True
    return all(map(is_date_value, values))
