"""Which columns of a job come from the tables of `data.lookups`, and the rules for those tables."""

from collections.abc import Iterable

from scatterfit.config.data import DataConfig
from scatterfit.config.sql.program import check_new_job, list_input_names, list_steps


def find_lookup(config: DataConfig, column_name: str) -> str | None:
    """Return the lookup that has the input column `column_name`. Letter case is ignored."""
    prefix = column_name.partition(".")[0].strip().casefold()
    return next((name for name in config.lookups if name.casefold() == prefix), None)


def group_by_lookup(config: DataConfig, column_names: Iterable[str]) -> dict[str, list[str]]:
    """Return the tables' own names for the input columns that lookups have, in the job's order."""
    groups: dict[str, list[str]] = {name: [] for name in config.lookups}
    for column_name in dict.fromkeys(column_names) if groups else ():
        if name := find_lookup(config, column_name):
            groups[name].append(column_name.partition(".")[2])
    return {name: list(dict.fromkeys(columns)) for name, columns in groups.items() if columns}


def resolve_input_names(
    config: DataConfig, names: Iterable[str | None], has_filter: bool = False
) -> list[str]:
    """Return the stored and looked-up columns on which `names`, and the filter, depend."""
    defined_names = [name for name in names if name is not None]
    input_names = [name for name in defined_names if name not in config.derived]
    input_names += list_input_names(list_steps(config, defined_names, has_filter))
    return list(dict.fromkeys(input_names))


def list_read_lookups(
    config: DataConfig, names: Iterable[str | None], has_filter: bool = False
) -> list[str]:
    """Return the lookups on which the columns `names`, and the filter, depend."""
    if not config.lookups:
        return []
    return list(group_by_lookup(config, resolve_input_names(config, names, has_filter)))


def list_key_names(config: DataConfig, lookup_names: Iterable[str]) -> list[str]:
    """Return the columns of the rows by which those lookups find a version: keys and the time."""
    names: list[str] = []
    for lookup in (config.lookups[name] for name in lookup_names):
        names += lookup.keys
        if lookup.time is not None and config.time is not None:
            names.append(config.time)
    return list(dict.fromkeys(names))


def check_lookups(config: DataConfig) -> None:
    """Raise `ValueError`, which names the key, unless the lookups of a new job are well defined."""
    folded_names = [name.casefold() for name in config.lookups]
    for name, lookup in config.lookups.items():
        key = f"data.lookups.{name}"
        if "." in name or name != name.strip() or not name:
            raise ValueError(f"{key}: the name must not be empty, or have a dot or outer spaces")
        if folded_names.count(name.casefold()) > 1:
            raise ValueError(f"{key}: another lookup has this name in another letter case")
        if lookup.time is not None and config.time is None:
            raise ValueError(f"{key}.time needs data.time, the column with the time of each row")
        for role, column_name in [("data.time", config.time), ("data.row_id", config.row_id)]:
            if name in list_read_lookups(config, [column_name]):
                raise ValueError(f"{role} {column_name!r} must not depend on {key}")
        for column_name in lookup.keys:
            if others := list_read_lookups(config, [column_name]):
                raise ValueError(_describe_dependent_key(name, column_name, others[0]))
        try:
            check_new_job(config.create_lookup_config(name))
        except ValueError as error:
            raise ValueError(f"{key}.{str(error).removeprefix('data.')}") from None
    names = [*config.list_feature_columns(), *config.label_columns, *config.segments]
    input_names = resolve_input_names(config, [*names, *config.derived, config.weight], True)
    for name, columns in group_by_lookup(config, input_names).items():
        if "" in columns:
            raise ValueError(
                f"{name!r} is the name of data.lookups.{name}, whose columns are {name}.COLUMN. "
                "If the rows have a column of that name, rename the lookup"
            )
    if config.holdout_fraction and config.weight_kind == "count" and config.row_id is None:
        _check_group_keys(config)


def _check_group_keys(config: DataConfig) -> None:
    """The split hashes only logged features, and all rows with one hash are on one side."""
    feature_names = config.list_feature_columns()
    for name in list_read_lookups(config, feature_names):
        if missing_names := [key for key in config.lookups[name].keys if key not in feature_names]:
            raise ValueError(
                f"data.lookups.{name}.keys: data.holdout_fraction divides grouped counts by their "
                f"logged features, so add {missing_names[0]!r} to data.categorical, or set "
                "data.holdout instead"
            )


def _describe_dependent_key(name: str, column_name: str, other_name: str) -> str:
    if other_name == name:
        return (
            f"data.lookups.{name}.keys: the name of the lookup collides with the rows' column "
            f"{column_name!r}; rename the lookup"
        )
    return (
        f"data.lookups.{name}.keys: {column_name!r} depends on data.lookups.{other_name}, but a "
        "key must be a column of the rows or derived from those; join the two tables beforehand"
    )
