"""Orders the expressions that some columns need. Only a job that has one imports the engine."""

from collections.abc import Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, NamedTuple

from scatterfit.config.data import DataConfig

if TYPE_CHECKING:
    from scatterfit.config.sql.syntax import Expression

MAX_DERIVED_COUNT = 100
MAX_GROWTH_FACTOR = 1024
MAX_CONSTANT_SIZE = 256 << 10


class SizeBound(NamedTuple):
    """An upper bound on the bytes of one row, as a function of the largest input value."""

    growth_factor: int
    constant_size: int


class Step(NamedTuple):
    """The evaluation of one expression."""

    name: str | None
    """The derived column, or None for the filter."""
    expression: "Expression"
    derived_names: tuple[str | None, ...]
    """For each column of the expression, the derived column that it is, or None for an input."""
    input_names: tuple[str, ...]
    """The columns of the input that it depends on, also through other derived columns."""
    size_bound: SizeBound

    @property
    def direct_input_names(self) -> list[str]:
        """The columns of the input that its own expression names."""
        columns = zip(self.expression.column_names, self.derived_names, strict=True)
        return [name for name, derived_name in columns if derived_name is None]

    @property
    def key(self) -> str:
        """The key of the expression in a job file."""
        return _format_key(self.name)


def list_steps(config: DataConfig, names: Iterable[str], has_filter: bool) -> list[Step]:
    """Return the steps that yield the derived columns among `names`, each after those it reads.

    The filter comes as early as possible, so that other steps see only the rows that it keeps.
    Raises `ValueError`, which names the key, for an expression that is not allowed.
    """
    steps: dict[str | None, Step] = {}
    if has_filter and config.filter is not None:
        _add_step(None, config.filter, config.derived, steps, ())
    for name in names:
        if name in config.derived:
            _add_step(name, config.derived[name], config.derived, steps, ())
    return list(steps.values())


def list_input_names(steps: Iterable[Step]) -> list[str]:
    """Return the columns of the input that `steps` read."""
    return list(dict.fromkeys(name for step in steps for name in step.input_names))


def list_vector_columns(config: DataConfig) -> set[str]:
    """Return the input columns of vector functions, such as `list_dot_product`."""
    steps = {step.name: step for step in list_steps(config, config.derived, has_filter=False)}
    names: set[str] = set()
    for step in steps.values():
        from scatterfit.config.sql.analysis import list_vector_operands

        for index in list_vector_operands(step.expression.sql):
            derived_name = step.derived_names[index]
            column_name = step.expression.column_names[index]
            names.update(steps[derived_name].input_names if derived_name else [column_name])
    return names


def check_expressions(config: DataConfig) -> None:
    """Raise `ValueError` unless every expression is allowed and no feature reads the label."""
    if len(config.derived) > MAX_DERIVED_COUNT:
        raise ValueError(f"data.derived has more than the limit of {MAX_DERIVED_COUNT} columns")
    input_names = list_input_names(list_steps(config, config.derived, has_filter=True))
    for name in config.column_types:
        if name not in input_names:
            raise ValueError(f"data.column_types: no expression reads {name!r}")
    for step in list_steps(config, config.list_feature_columns(), has_filter=False):
        for label in config.label_names:
            if label.casefold() in map(str.casefold, step.expression.column_names):
                raise ValueError(f"{step.key}: a feature must not read the label {label!r}")


def check_new_job(config: DataConfig) -> None:
    """Like `check_expressions`, with the further rules that a stored export need not follow."""
    check_expressions(config)
    _check_column_names(config)
    check_label_sources(config)
    _check_serving_values(config)
    for step in list_steps(config, config.derived, has_filter=True):
        from scatterfit.config.sql.size_arguments import check_size_arguments

        check_size_arguments(step.expression.sql, step.key)
    for name in config.events:
        try:
            check_new_job(config.create_stream_config(name))
        except ValueError as error:
            raise ValueError(f"data.events.{name}.{str(error).removeprefix('data.')}") from None


def _check_serving_values(config: DataConfig) -> None:
    names = config.list_feature_columns()
    names += list_input_names(list_steps(config, names, has_filter=False))
    if unknown := config.serving_values.keys() - {*names}:
        raise ValueError(f"data.serving_values has {min(unknown)!r}, which no feature reads")
    for name in config.serving_values.keys() & config.derived.keys():
        if name not in (inputs := list_input_names(list_steps(config, [name], has_filter=False))):
            raise ValueError(f"data.serving_values has the derived {name!r}, expected {inputs}")


def _check_column_names(config: DataConfig) -> None:
    """Raise `ValueError` for a name that is empty, or may mean a stored or a derived column."""
    if config.weight == "":
        raise ValueError("data.weight is empty; remove the key to train without weights")
    names = [*config.label_names, *config.list_feature_columns(), *config.segments]
    names += filter(None, [config.weight, config.row_id])
    for name in names:
        if (derived := _find_derived(name, None, config.derived)) and derived not in names:
            raise ValueError(
                f"{_format_key(derived)} differs from the column {name!r} only in letter case; "
                "spell them alike, or rename the derived column"
            )
    readers: list[tuple[str | None, str]] = [
        (None, name) for name in [*names, *filter(None, [config.time])]
    ]
    for step in list_steps(config, config.derived, has_filter=True):
        readers += [(step.name, name) for name in step.direct_input_names]
    for reader, name in readers:
        parent, _, field = name.partition(".")
        if field and name not in config.derived and _find_derived(parent, reader, config.derived):
            raise ValueError(
                f"{name!r} names a stored field, but {parent!r} is a derived column. For a field "
                f"of the derived column, write {parent}['{field}'] in an expression; for the "
                "stored field, rename the derived column"
            )


def check_label_sources(config: DataConfig) -> None:
    """Raise `ValueError` if the features read a column from which the label is derived.

    Of columns that the label only relates to each other, such as `ad_id = clicked_ad_id`, the
    features may read all but one.
    """
    for label in config.label_columns:
        check = _check_derived_label if label in config.derived else _check_label_parents
        check(config, label)


def _check_derived_label(config: DataConfig, label: str) -> None:
    feature_names = config.list_feature_columns()
    names = [name for name in feature_names if name not in config.derived]
    names += list_input_names(list_steps(config, feature_names, has_filter=False))
    steps = {step.name: step for step in list_steps(config, [label], has_filter=False)}
    for sources in _list_source_groups(steps[label], steps):
        if all(any(_is_overlapping(source, name) for name in names) for source in sources):
            raise ValueError(
                f"{steps[label].key}: the label is derived from "
                f"{' and '.join(map(repr, sources))}, which the features must not read"
            )


def _check_label_parents(config: DataConfig, label: str) -> None:
    """Of a struct or map that contains the label, a feature may read only other fields, by name."""
    if "." not in label:
        return
    feature_names = config.list_feature_columns()
    if label.casefold() in map(str.casefold, feature_names):
        raise ValueError(f"the label column {label!r} is also listed as a feature")
    for step in list_steps(config, feature_names, has_filter=False):
        from scatterfit.config.sql.analysis import list_field_reads

        for index, suffix in list_field_reads(step.expression.sql):
            name = step.expression.column_names[index] + suffix
            if not step.derived_names[index] and _is_overlapping(name, label):
                raise ValueError(
                    f"{step.key}: a feature must not read {name!r}, which has the label "
                    f"{label!r}; name the other fields one by one"
                )


def _list_source_groups(step: Step, steps: Mapping[str | None, Step]) -> Iterator[list[str]]:
    """Yield the sets of input columns that each reveal a part of the result of `step`."""
    from scatterfit.config.sql.analysis import list_column_groups

    for indices in list_column_groups(step.expression.sql):
        derived_names = [step.derived_names[index] for index in indices]
        if len(indices) == 1 and derived_names[0] is not None:
            yield from _list_source_groups(steps[derived_names[0]], steps)
            continue
        names = [step.expression.column_names[i] for i in indices if not step.derived_names[i]]
        names += list_input_names(steps[name] for name in derived_names if name)
        yield from [names] if names else []


def _is_overlapping(name: str, other: str) -> bool:
    """Return whether the names are equal, or one is a field of the other."""
    return all(
        part == other_part
        for part, other_part in zip(
            name.casefold().split("."), other.casefold().split("."), strict=False
        )
    )


def _add_step(
    name: str | None,
    text: str,
    derived: Mapping[str, str],
    steps: dict[str | None, Step],
    dependents: tuple[str | None, ...],
) -> None:
    from scatterfit.config.sql.syntax import parse_expression

    if name in steps:
        return
    key = _format_key(name)
    if name in dependents:
        raise ValueError(f"{key}: the column depends on itself through {dependents[-1]!r}")
    try:
        expression = parse_expression(text)
    except ValueError as error:
        raise ValueError(f"{key}: {error}") from None
    derived_names = tuple(_find_derived(other, name, derived) for other in expression.column_names)
    input_names: list[str] = []
    growth_factor = 0
    constant_size = expression.constant_size
    columns = zip(expression.column_names, derived_names, expression.growth_factors, strict=True)
    for column_name, other, factor in columns:
        bound = SizeBound(1, 0)
        if other is None:
            input_names.append(column_name)
        else:
            _add_step(other, derived[other], derived, steps, (*dependents, name))
            input_names += steps[other].input_names
            bound = steps[other].size_bound
        growth_factor += factor * bound.growth_factor
        constant_size += factor * bound.constant_size
    if growth_factor > MAX_GROWTH_FACTOR or constant_size > MAX_CONSTANT_SIZE:
        raise ValueError(
            f"{key}: a row could take {growth_factor} times the size of an input value plus "
            f"{constant_size} bytes; the limits are {MAX_GROWTH_FACTOR} and {MAX_CONSTANT_SIZE}"
        )
    bound = SizeBound(growth_factor, constant_size)
    steps[name] = Step(name, expression, derived_names, tuple(dict.fromkeys(input_names)), bound)


def _find_derived(name: str, own_name: str | None, derived: Mapping[str, str]) -> str | None:
    """In its own expression, the name of a derived column means the column that it replaces."""
    matches = [other for other in derived if other.casefold() == name.casefold()]
    match = name if name in derived else next(iter(matches), None)
    return None if match == own_name else match


def _format_key(name: str | None) -> str:
    return "data.filter" if name is None else f"data.derived.{name}"
