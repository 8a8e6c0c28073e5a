"""Chooses the `ValueRules` of each column from sampled rows. See journal/distinct-values.md."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from scatterfit.config.data import DataConfig, Spellings
from scatterfit.config.features import FeatureSpec, ValueKind, ValueRules
from scatterfit.core.rows import RowBatch, ValueSample
from scatterfit.data.features import notations
from scatterfit.data.features.column_kernels import check_time_units
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.fractions import MAX_FRACTION_COUNT, check_fractions
from scatterfit.data.features.spellings import find_merged_notations, needs_integer_list
from scatterfit.data.features.value_kernels import MAX_RECENT_SECONDS, MIN_RECENT_SECONDS
from scatterfit.errors import InvalidInputError

_LOST_FLAGS = {
    "boolean": notations.BOOLEAN_WORD,
    "null": sum(notations.NOTATIONS[marker.decode()] for marker in notations.NULL_MARKERS),
    "number": notations.PADDED_INTEGER | notations.HEXADECIMAL,
}
_TIME_UNITS = (1, 10**3, 10**6, 10**9)


def choose_value_rules(
    config: DataConfig, batches: Iterable[RowBatch], numeric_values: NDArray[np.float32]
) -> tuple[FeatureSpec, bool]:
    """Return the provisional features with final rules, and whether they affect a sampled row.

    `batches` were decoded with `config`, and `numeric_values` are theirs. Raises
    `InvalidInputError` for a column of serialized lists or of ambiguous fractions.
    """
    features = get_features(config)
    rules = dict(features.value_rules)
    rewritten = dict(features.rewritten_notations)
    numeric_names = [field.name for field in features.fields if field.kind == "numeric"]
    scalar_names = {name for f in features.scalar_fields for name in f.members or [f.name]}
    is_affected = False
    for writers in _group_samples(batches):
        name = writers[0].name
        inherited = features.value_rules.get(name)
        column_rules = rules.get(name, ValueRules())
        if writers[0].is_numeric:
            if name not in numeric_names:  # The weight.
                continue
            values = numeric_values[:, numeric_names.index(name)].astype(np.float64)
            unit = column_rules.time_unit or _choose_time_unit(writers, values)
            is_refused = bool(unit) and not check_time_units(values, unit).all()
            if is_refused and inherited is not None:
                continue
            rules[name] = replace(column_rules, time_unit=unit)
            is_affected |= is_refused
            continue
        if column_rules.kept_notations == notations.VERSION_NOTATIONS[1]:
            continue
        flags = _combine_flags(np.concatenate([writer.flags for writer in writers]))
        if name in scalar_names and (inherited is None or inherited.kind != "text"):
            _check_not_serialized(writers)
        kind = _choose_kind(writers, flags, inherited)
        kept_notations, rewritten[name] = _choose_notations(writers, inherited, rewritten.get(name))
        if name in config.spellings:
            kept_notations = _declare_notations(kept_notations, config.spellings[name])
        lossy_types = {*column_rules.lossy_types, *_list_lossy_types(writers, kept_notations)}
        rules[name] = replace(
            column_rules,
            kind=kind,
            kept_notations=kept_notations,
            lossy_types=tuple(sorted(lossy_types)),
        )
        is_affected |= kept_notations != column_rules.kept_notations or kind == "zoned_instant"
        is_affected |= bool(flags & notations.REFUSED_CLASSES[kind])
    value_rules = {name: rules[name] for name in sorted(rules) if rules[name] != ValueRules()}
    features = replace(features, value_rules=value_rules, rewritten_notations=rewritten)
    fractions = {
        name: texts
        for name, texts in features.fractions.items()
        if name not in config.spellings and _may_have_versions(features, name)
    }
    features = replace(features, fractions=fractions, is_provisional=False)
    check_fractions(features)
    return features, is_affected


def list_watched_notations(
    config: DataConfig, features: FeatureSpec, batches: Iterable[RowBatch]
) -> dict[str, int]:
    """Return `watched_notations` for the final `features` of the provisional `config`.

    Those are the notations that another sample could have kept. Free text has none.
    """
    inherited = get_features(config)
    watched = {}
    for name in sorted(features.rewritten_notations.keys() - config.spellings.keys()):
        rules = features.get_value_rules(name)
        is_released = name in inherited.value_rules and name not in inherited.rewritten_notations
        if rules.kind != "text" and not is_released:
            fixed_names = {*rules.kept_notations, *inherited.rewritten_notations.get(name, ())}
            fixed_mask = sum(map(notations.NOTATIONS.__getitem__, fixed_names))
            watched[name] = (notations.INTEGER_NOTATIONS | notations.NULL_WORDS) & ~fixed_mask
    for writers in _group_samples(batches):
        if writers[0].name in watched and not writers[0].is_numeric and needs_integer_list(writers):
            watched[writers[0].name] |= notations.LISTS_INTEGERS
    return watched


def _declare_notations(kept_notations: Sequence[str], spellings: Spellings) -> tuple[str, ...]:
    kept = notations.DISTINCT_NOTATIONS.union(kept_notations)
    return tuple(sorted(kept if spellings == "distinct" else kept - notations.DISTINCT_NOTATIONS))


def _may_have_versions(features: FeatureSpec, name: str) -> bool:
    """Return False for free text and measurements, in which merged values are a negligible few."""
    is_text = features.get_value_rules(name).kind == "text"
    return not is_text and len(features.fractions[name]) < MAX_FRACTION_COUNT


def _choose_notations(
    writers: Sequence[ValueSample], inherited: ValueRules | None, rewritten: Sequence[str] | None
) -> tuple[tuple[str, ...], tuple[str, ...]]:
    """Return the kept and the rewritten notations of a column, given those of its base.

    A notation that the base has rewritten is never kept: its values would lose their weights.
    """
    merged = notations.name_notations(
        [*(find_merged_notations(w.records) for w in writers), _find_merged_versions(writers)]
    )
    sampled = notations.name_notations(
        _combine_flags(writer.flags[writer.records[:, 1] != writer.records[:, 2]])
        for writer in writers
    )
    if rewritten is None:  # A base of an earlier release may have rewritten any notation.
        rewritten = () if inherited is None else sorted(sampled)
    kept = merged.difference(rewritten).union(inherited.kept_notations if inherited else ())
    return tuple(sorted(kept)), tuple(sorted(sampled.union(rewritten) - kept))


def _group_samples(batches: Iterable[RowBatch]) -> Iterator[list[ValueSample]]:
    """Yield the samples of each column in one role, joined to one sample per writer."""
    columns: dict[tuple[str, bool], dict[str, list[ValueSample]]] = defaultdict(dict)
    for batch in batches:
        for sample in batch.value_samples:
            columns[sample.name, sample.is_numeric].setdefault(sample.file_name, []).append(sample)
    for writers in columns.values():
        yield [
            parts[0]._replace(records=np.concatenate([part.records for part in parts]))
            for parts in writers.values()
        ]


def _combine_flags(flags: NDArray[np.int64]) -> int:
    return int(np.bitwise_or.reduce(flags))


def _find_merged_versions(writers: Sequence[ValueSample]) -> int:
    """Return `FRACTION` if values such as `2.1` and `2.10` of different files are distinct.

    A writer of numbers pads all of them or none, so a file with `2.9` and `2.10` has no numbers.
    """
    fractions = {
        index: records
        for index, writer in enumerate(writers)
        if len(records := writer.records[writer.flags & notations.FRACTION != 0])
    }
    has_versions = any(
        (records[:, 0] & notations.ONE_DECIMAL).any() and (records[:, 1] != records[:, 2]).any()
        for records in fractions.values()
    )
    if not has_versions or any(writers[index].storage == "typed" for index in fractions):
        return 0
    pooled = writers[0]._replace(records=np.concatenate(list(fractions.values())))
    return find_merged_notations(pooled.records) & notations.FRACTION


def _list_lossy_types(writers: Sequence[ValueSample], kept_notations: Sequence[str]) -> list[str]:
    """Return the `ValueRules.lossy_types` that the sample shows."""
    mask = sum(map(notations.NOTATIONS.__getitem__, kept_notations)) | notations.HEXADECIMAL
    flags = [_combine_flags(writer.flags) for writer in writers if writer.storage == "delimited"]
    return [name for name, lost in _LOST_FLAGS.items() if any(f & mask & lost for f in flags)]


def _check_not_serialized(writers: Sequence[ValueSample]) -> None:
    for writer in writers:
        if notations.has_mostly(writer, notations.LIST):
            raise InvalidInputError(
                f"{writer.file_name or 'a partition directory'}: column {writer.name!r} has "
                "serialized lists, each of which would be one value. Store them as lists in "
                "Parquet or JSON lines, or split the text in data.derived. To keep each as one "
                "value, add a prefix there"
            )


def _choose_kind(
    writers: Sequence[ValueSample], flags: int, inherited: ValueRules | None
) -> ValueKind:
    """A warm-start chain goes on accepting the values that its base has accepted."""
    if all((writer.flags & notations.MISSING).all() for writer in writers):
        return (inherited or ValueRules()).kind
    may_refuse = inherited is None or inherited.kind != "text"
    if flags & notations.LIST:
        return "text"
    kind: ValueKind = "text" if flags & notations.PHRASE else "word"
    if any(
        notations.has_mostly(writer, notations.INSTANT)
        and not (writer.flags & notations.LONG_INTEGER).any()
        for writer in writers
    ):
        kind = "zoned_instant" if flags & notations.NAMED_ZONE else "instant"
    elif any(notations.has_mostly(writer, notations.INTEGER) for writer in writers):
        kind = "integer"
    return kind if may_refuse or not flags & notations.REFUSED_CLASSES[kind] else "text"


def _choose_time_unit(writers: Sequence[ValueSample], values: NDArray[np.float64]) -> int:
    """Return 1 for instants, the units per second of recent epoch times, and otherwise 0."""
    if any(notations.has_mostly(writer, notations.INSTANT) for writer in writers):
        return 1
    positive = values[values > 0]
    low, high = (positive.min(), positive.max()) if len(positive) else (0, 0)
    units = (
        u for u in _TIME_UNITS if MIN_RECENT_SECONDS <= low / u < high / u < MAX_RECENT_SECONDS
    )
    return next(units, 0)
