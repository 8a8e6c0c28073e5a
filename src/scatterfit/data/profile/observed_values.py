"""Collects the `ObservedValues` of all rows, and adds them to the feature spec."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.core.profile import InputProfile, ObservedValues
from scatterfit.core.rows import RowBatch
from scatterfit.data.features.columns import get_features
from scatterfit.data.features.fractions import MAX_FRACTION_COUNT, check_fractions
from scatterfit.data.json_paths import ANY_KEY, MAX_KEY_COUNT, is_map
from scatterfit.data.profile.interface import ProfiledRun, ProfiledTask, ProfileMember

ColumnValues = dict[str, tuple[str, ...]]


class _ValueCollector:
    """Keeps the shortest values of each column, which does not depend on their order."""

    def __init__(self, kind: str, max_count: int) -> None:
        self._kind = kind
        self._max_count = max_count
        self._values = defaultdict[str, set[str]](set)

    def add_rows(self, batch: RowBatch) -> None:
        for item in batch.observations:
            if isinstance(item, ObservedValues) and item.kind == self._kind and item.values:
                self.add_values(item.column_name, item.values)

    def add_values(self, name: str, values: Iterable[str]) -> None:
        self._values[name].update(values)
        if self._kind == "json_keys" and is_map(self._values[name]):
            self._values[name] = {ANY_KEY}
        elif len(self._values[name]) > self._max_count:
            ordered = sorted(self._values[name], key=lambda value: (len(value), value))
            self._values[name] = set(ordered[: self._max_count])

    def get_value(self) -> ColumnValues | None:
        return {name: tuple(sorted(self._values[name])) for name in sorted(self._values)} or None


class _ValueUnion(ProfileMember[ColumnValues]):
    value_type = ColumnValues

    def __init__(self, name: str, max_count: int = MAX_KEY_COUNT) -> None:
        self.name = name
        self._max_count = max_count

    def create_counter(self, task: ProfiledTask | None = None) -> _ValueCollector:
        return _ValueCollector(self.name, self._max_count)

    def merge_values(self, values: Sequence[ColumnValues]) -> ColumnValues:
        collector = self.create_counter()
        for columns in values:
            for name, texts in columns.items():
                collector.add_values(name, texts)
        return collector.get_value() or {}

    def add_profile(self, known: ColumnValues, profile: InputProfile) -> ColumnValues:
        """Return the union of `known` and this member's part of `profile`."""
        return self.merge_values([known, self.get_value(profile) or {}])


class _Fractions(_ValueUnion):
    def finish_value(self, value: ColumnValues, run: ProfiledRun) -> ColumnValues:
        check_fractions(get_features(apply_profile(run.data, {self.name: value})))
        return value


FRACTIONS = _Fractions("fractions", MAX_FRACTION_COUNT)
JSON_KEYS = _ValueUnion("json_keys")
NULL_WORDS = _ValueUnion("null_words")
OBJECT_PATHS = _ValueUnion("object_paths")
VALUE_MEMBERS = [FRACTIONS, JSON_KEYS, NULL_WORDS, OBJECT_PATHS]


def profile_sample(batches: Sequence[RowBatch]) -> InputProfile:
    """Return what tasks would report about the values of `batches`."""
    collectors = {member.name: member.create_counter() for member in VALUE_MEMBERS}
    for collector in collectors.values():
        for batch in batches:
            collector.add_rows(batch)
    return {name: collector.get_value() or {} for name, collector in collectors.items()}


def apply_profile(data: DataConfig, profile: InputProfile) -> DataConfig:
    """Return `data` with the values of `profile` in its feature spec. No hash changes."""
    if (features := data.features) is None:
        return data
    json_keys = {
        name: keys
        for name, keys in JSON_KEYS.add_profile(features.json_keys, profile).items()
        if not is_map(keys)
    }
    columns = OBJECT_PATHS.add_profile({}, profile)
    paths = {f"{name}.{path}" for name in columns for path in columns[name]}
    features = replace(
        features,
        fractions=FRACTIONS.add_profile(features.fractions, profile),
        json_keys=json_keys,
        watched_notations={},
        null_words=NULL_WORDS.add_profile(features.null_words, profile),
        object_paths=tuple(sorted(paths.union(features.object_paths))),
    )
    return replace(data, features=features)
