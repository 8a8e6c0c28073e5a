"""Makes the join and the training, which sample different files, select the same rows."""

from msgspec.structs import replace

from scatterfit.config.features import FeatureSpec

_FILTER_KEY = "data.filter"


def adopt_join_types(training: FeatureSpec, join: FeatureSpec) -> FeatureSpec | None:
    """Return `training` with the join's types of the filter, or None if the join needs its types.

    The join also reads the holdout and trained files, so its columns may have wider types. Those
    give the training rows the same values.
    """
    shared_keys = training.expression_types.keys() & join.expression_types.keys()
    differences = {
        (key, name)
        for key in shared_keys
        for name, input_type in training.expression_types[key].items()
        if input_type.name != (other := join.expression_types[key][name]).name
        or input_type.time_strings != other.time_strings
    }
    if not differences:
        return training
    from scatterfit.data.expressions.queries import unify_types  # Imports DuckDB.

    for _, name in differences:
        own, wider = training.column_types[name], join.column_types[name]
        if own == wider or unify_types(own, wider) != wider:
            return None
    if all(key != _FILTER_KEY for key, _ in differences):
        return training
    types = training.expression_types | {_FILTER_KEY: join.expression_types[_FILTER_KEY]}
    return replace(training, expression_types=types)
