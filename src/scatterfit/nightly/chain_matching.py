"""Finds the rows of a job's files that a chain has trained on, without decoding a file."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, cached_property
from itertools import accumulate
from os.path import normpath
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import CATALOG_URL, Job, list_patterns
from scatterfit.config.nightly import generalize_templates
from scatterfit.core.input_files import InputFile, TimeKind
from scatterfit.data.features.columns import get_features
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import merge_intervals
from scatterfit.data.sources.local import LocalStorage
from scatterfit.data.sources.patterns import get_listing_prefix, match_key
from scatterfit.nightly.chain import (
    Chain,
    Reading,
    RowFilter,
    TrainedFile,
    TrainedRows,
    describe_file,
    get_comparable_kind,
    get_file_times,
    get_version,
    list_last_files,
    merge_files,
    merge_rows,
)
from scatterfit.nightly.chain_expiry import expire_files, generalize_pattern, may_be_expired_file
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, list_ranges

_DIGEST = re.compile("[0-9a-f]{16}")

_Version = tuple[int, str]
"""The size of a file, and what else identifies its bytes."""


class FileMatch(NamedTuple):
    """The rows of one file that the chain has trained on, or may have."""

    rows: tuple[TrainedRows, ...]
    share: float = 1.0
    """Of the file's bytes, those that were read: its start, or an estimate if `is_rewritten`."""
    is_rewritten: bool = False
    """Whether the rows have other bytes, and possibly another order."""
    unchanged_times: Intervals = ()
    """If `is_rewritten`, the times at which the chain has also trained on these very bytes."""
    has_other_source: bool = False
    """Whether only other paths of the job than the file's have lost files of its times."""

    @property
    def is_certain(self) -> bool:
        return all(part.is_certain for part in self.rows)

    def remove_times(self, times: Intervals) -> "FileMatch":
        """Return the match without the rows at `times`. It may have no `rows`."""
        return self._replace(rows=_select_rows(self.rows, subtract_intervals(ALL_TIMES, times)))

    def get_split_digest(self, hashed: DataConfig, digest: str) -> str:
        """Return `digest`, or "" if the hashes depend on an order that may have changed."""
        key = get_features(hashed).holdout_key
        return "" if self.is_rewritten and key and key.has_context else digest


class ChainMatcher:
    """Compares `files`, which `patterns` of `config` have selected, with a chain's record.

    A file has trained rows if it begins with the bytes of a trained file. Unless the last
    submission has listed it, it may also have those of each trained file that is gone, as far as
    their times overlap. If no counts can confirm that, one path of the job must select both files.
    """

    def __init__(
        self,
        chain: Chain,
        config: DataConfig,
        patterns: str | tuple[str, ...],
        files: Sequence[InputFile],
    ) -> None:
        self._chain = chain
        self._config = config
        self._files = files
        self._patterns = list_patterns(patterns)
        self._digests: dict[int, dict[int, xxhash.xxh3_64]] = {}
        """By file index and prefix size."""
        self._replaced_files: set[TrainedFile] = set()
        self._present_versions: set[_Version] = set()
        self._restored_indices: set[int] = set()
        self.matches: dict[int, FileMatch] = {}
        """By index in `files`."""
        self._match_bytes()
        self._match_replacements(self._patterns)

    def add_copies(self, copied_times: Mapping[int, Intervals]) -> None:
        """Match the files whose rows at `copied_times` equal trained ones, by file index."""
        timed_files = [file for file in self._chain.files if file.time_kind == "instant"]
        rows = _list_replaced_rows(timed_files, "instant") if copied_times else ()
        for index, times in copied_times.items():
            self._add_rewritten_rows(index, _select_rows(rows, times), 1.0)

    def add_copy_patterns(self, indices: Iterable[int]) -> None:
        """Record that the paths of these files receive the rows of files that are not listed."""
        patterns = (self._find_series(normpath(self._files[index].name)) for index in indices)
        united = dict.fromkeys([*self._chain.copy_patterns, *filter(None, patterns)])
        self._chain = replace(self._chain, copy_patterns=tuple(united))

    def has_copy_pattern(self, index: int) -> bool:
        """Return whether `add_copy_patterns` has recorded the path of a file."""
        patterns = self._chain.copy_patterns
        return bool(patterns) and self._find_series(normpath(self._files[index].name)) in patterns

    def replace_filters(self, times: Mapping[int, Intervals], row_filter: RowFilter | None) -> None:
        """Record that the trained rows of files at `times` are those that `row_filter` keeps.

        The filters of a replaced file may also keep late rows that no count has seen.
        """
        readings = {reading: index for index, reading in enumerate(self._chain.readings)}

        def replace_filter(index: int) -> int:
            reading = replace(self._chain.readings[index], row_filter=row_filter)
            return readings.setdefault(reading, len(readings))

        for index, intervals in times.items():
            match = self.matches[index]
            parts = [
                replace(part, reading_indices=tuple(map(replace_filter, part.reading_indices)))
                for part in _select_rows(match.rows, intervals)
            ]
            rows = merge_rows(frozenset([*match.remove_times(intervals).rows, *parts]))
            self.matches[index] = match._replace(rows=rows)
        self._chain = replace(self._chain, readings=tuple(readings))

    def has_new_location(self) -> bool:
        """Return whether the job's paths select no trained file, on whichever date."""
        return not any(self._find_series(trained.name) for trained in self._chain.files)

    def update_record(self, job: Job) -> Chain:
        """Return the record with the matched files, which take over the rows of replaced ones.

        A file that arrives after that replaces nothing, so it is new whatever its times.
        """
        matched = []
        rewritten_times = []
        for index, match in self.matches.items():
            file = self._files[index]
            if match.is_rewritten or match.share == 1:
                entry = describe_file(job, file, match.rows)
                matched.append(replace(entry, version=self._get_version(index, file.size)))
                rewritten_times += [entry.intervals] * match.is_rewritten
        other_times = subtract_intervals(ALL_TIMES, merge_intervals(*rewritten_times))

        def remove_times(file: TrainedFile) -> TrainedFile:
            times = other_times if file.time_kind else ()
            return replace(file, intervals=intersect_intervals(file.intervals, times))

        files = (remove_times(f) if f in self._replaced_files else f for f in self._chain.files)
        return replace(
            self._chain, files=merge_files([*files, *matched]), listed_count=len(matched)
        )

    def expire_unlisted_files(self, chain: Chain, holdout: Iterable[InputFile]) -> Chain:
        """Bound the size of a result of `update_record`, as `registry.keep_count` demands."""
        find_pattern = create_source_finder(map(generalize_pattern, self._patterns), self._files)
        # Otherwise a fixed holdout among the logs could be taken for an expired file.
        files = [*self._files, *(file for file in holdout if find_pattern(normpath(file.name)))]
        times = merge_intervals(*(get_file_times(self._config, f) for f in files if f.size))
        return expire_files(chain, times, find_pattern)

    def _match_bytes(self) -> None:
        rows: dict[_Version, set[TrainedRows]] = defaultdict(set)
        namesakes = defaultdict(list)
        for trained in self._chain.files:
            rows[_get_version_key(trained)].update(trained.rows)
            namesakes[trained.name].append(trained)
        sizes = {size for size, _ in rows}
        listed_versions = set(map(_get_version_key, list_last_files(self._chain)))
        merge_versions = cache(
            lambda *keys: merge_rows(frozenset().union(*(rows[k] for k in keys)))
        )
        for index, file in enumerate(self._files):
            prefix_sizes = {file.size} & sizes
            if not get_version(file):
                prefix_sizes.update(self._list_prefix_sizes(file, namesakes[normpath(file.name)]))
            keys = [(size, self._get_version(index, size)) for size in sorted(prefix_sizes)]
            if not get_version(file):
                keys += _list_undigested_versions(file, namesakes[normpath(file.name)])
            if keys := [key for key in keys if key in rows]:
                self._present_versions.update(keys)
                self.matches[index] = FileMatch(merge_versions(*keys), keys[-1][0] / file.size)
                if keys[-1][0] == file.size and keys[-1] not in listed_versions:
                    self._restored_indices.add(index)

    def _list_prefix_sizes(self, file: InputFile, namesakes: list[TrainedFile]) -> Iterator[int]:
        """With `data.time`, the times tell the rows of an appended file apart instead."""
        for trained in namesakes:
            if trained.size < file.size and not (self._config.time and trained.time_kind):
                yield trained.size

    def _get_version(self, index: int, size: int) -> str:
        """Return the `TrainedFile.version` of a file's first `size` bytes."""
        if version := get_version(self._files[index]):
            return version
        digests = self._digests.setdefault(index, {0: xxhash.xxh3_64()})
        offset = max(offset for offset in digests if offset <= size)
        for start, end in list_ranges(offset, size, DIGEST_RANGE_SIZE):
            digests[end] = digests[start].copy()
            digests[end].update(LocalStorage().read_file(self._files[index], start, end))
        return digests[size].hexdigest()

    @cached_property
    def _find_series(self) -> Callable[[str], str | None]:
        """Like the result of `create_source_finder`, for the job's paths on any date."""
        templates = self._config.path_templates
        patterns = (
            generalize_templates(templates[p][0]) if p in templates else p for p in self._patterns
        )
        return create_source_finder(dict.fromkeys(patterns), self._files)

    def _match_replacements(self, patterns: Sequence[str]) -> None:
        config = self._config
        files = self._files
        added = [i for i, file in enumerate(files) if file.size and i not in self.matches]
        if not (added or self._restored_indices):
            return
        find_source = create_source_finder(patterns, files)
        # Such a job names its whole log, which may have been moved or converted.
        is_whole_log = config.train_range and set(patterns).isdisjoint(
            list_patterns(config.holdout)
        )
        removed = defaultdict(list)
        timed = []
        for trained in self._chain.files:
            if trained.intervals and _get_version_key(trained) not in self._present_versions:
                if source := find_source(trained.name):
                    removed[source].append(trained)
                is_counted = trained.time_kind == "instant" and (config.time or config.train_range)
                if is_counted and (
                    source or (is_whole_log and not self._find_series(trained.name))
                ):
                    timed.append(trained)
        groups = defaultdict(list)
        for index in added:
            source = find_source(normpath(files[index].name))
            has_instants = get_comparable_kind(config, files[index]) == "instant"
            groups[source if source in removed else "", has_instants].append(index)
        expired = [trained for trained in self._chain.files if trained.expired_pattern]
        for (source, has_instants), indices in groups.items():
            replaced = removed.get(source or "", [])
            relisted = [
                trained
                for trained in expired
                if any(
                    may_be_expired_file(config, files[i], trained, bool(replaced)) for i in indices
                )
            ]
            candidates = dict.fromkeys([*replaced, *(timed if has_instants else ()), *relisted])
            self._match_source(list(candidates), indices)
            own_times = merge_intervals(*(file.intervals for file in [*replaced, *relisted]))
            for index in self.matches.keys() & indices:
                if not intersect_intervals(own_times, get_file_times(config, files[index])):
                    self.matches[index] = self.matches[index]._replace(has_other_source=True)
        restored = self._restored_indices
        self._match_source(
            timed,
            [i for i in sorted(restored) if get_comparable_kind(config, files[i]) == "instant"],
        )

    def _match_source(self, removed: list[TrainedFile], indices: list[int]) -> None:
        list_rows = cache(lambda kind: _list_replaced_rows(removed, kind))
        matched = {}
        for index in indices if removed else ():
            file = self._files[index]
            rows = list_rows(get_comparable_kind(self._config, file))
            if shared := _select_file_rows(self._config, file, rows):
                # The bounds of a file that a range cuts do not cover its other rows.
                matched[index] = rows if file.excluded_intervals else shared
        files = [self._files[index] for index in matched]
        times = merge_intervals(*(get_file_times(self._config, file) for file in files))
        replaced = [file for file in removed if intersect_intervals(file.intervals, times)]
        self._replaced_files.update(replaced)
        size = sum({file.name: file.size for file in replaced or removed}.values())
        share = min(1, size / max(1, sum(file.size for file in files)))
        for index, rows in matched.items():
            self._add_rewritten_rows(index, rows, share)

    def _add_rewritten_rows(self, index: int, rows: tuple[TrainedRows, ...], share: float) -> None:
        if self._config.train_range and self._config.time is None:  # No time divides the file.
            times = get_file_times(self._config, self._files[index])
            rows = merge_rows(frozenset(replace(part, intervals=times) for part in rows))
        if (match := self.matches.get(index)) is None:
            self.matches[index] = FileMatch(rows, share, True)
            return
        own_times = merge_intervals(*(part.intervals for part in match.rows))
        self.matches[index] = FileMatch(
            merge_rows(frozenset([*match.rows, *rows])),
            match.share,
            True,
            match.unchanged_times if match.is_rewritten else own_times,
        )


def _list_undigested_versions(file: InputFile, namesakes: list[TrainedFile]) -> list[_Version]:
    """Of a local file, earlier releases have recorded the path, the size and its copy's ETag."""
    return [
        _get_version_key(trained)
        for trained in namesakes
        if trained.size == file.size
        and not (_DIGEST.fullmatch(trained.version) or trained.expired_pattern)
    ]


def _get_version_key(trained: TrainedFile) -> _Version:
    return trained.size, trained.version or f"{trained.name} {trained.expired_pattern}"


def select_matches(
    config: DataConfig, files: Sequence[InputFile], matches: Mapping[int, FileMatch]
) -> dict[int, FileMatch]:
    """Limit `matches` to the times that `config` selects from `files`."""
    return {
        index: match._replace(rows=rows)
        for index, match in matches.items()
        if (rows := _select_file_rows(config, files[index], match.rows))
    }


def _select_file_rows(
    config: DataConfig, file: InputFile, rows: Iterable[TrainedRows]
) -> tuple[TrainedRows, ...]:
    times = get_file_times(config, file)
    return tuple(rows) if times == ALL_TIMES else _select_rows(rows, times)


def _select_rows(rows: Iterable[TrainedRows], times: Intervals) -> tuple[TrainedRows, ...]:
    parts = (replace(part, intervals=intersect_intervals(part.intervals, times)) for part in rows)
    return tuple(part for part in parts if part.intervals)


def select_readings(
    chain: Chain, rows: Iterable[TrainedRows], predicate: Callable[[Reading], bool]
) -> tuple[TrainedRows, ...]:
    """Limit `rows` to the readings for which `predicate` holds."""
    parts = (
        replace(
            part,
            reading_indices=tuple(i for i in part.reading_indices if predicate(chain.readings[i])),
        )
        for part in rows
    )
    return tuple(part for part in parts if part.reading_indices)


def get_unseen_fraction(chain: Chain, rows: Iterable[TrainedRows], split_digest: str) -> float:
    """Return the fraction of the lowest split hashes among `rows` that no run has trained on."""
    readings = (chain.readings[index] for part in rows for index in part.reading_indices)
    return min((reading.get_unseen_fraction(split_digest) for reading in readings), default=1.0)


def _list_replaced_rows(files: list[TrainedFile], kind: TimeKind | None) -> tuple[TrainedRows, ...]:
    """Return the rows of removed `files`, as a replacement with times of `kind` can have them."""
    parts = set()
    for file in files:
        is_comparable = (kind == "number") == (file.time_kind == "number")
        has_times = kind is not None and kind == file.time_kind
        for part in file.rows:
            if intervals := intersect_intervals(part.intervals, file.intervals):
                intervals = intervals if is_comparable else ALL_TIMES
                parts.add(
                    TrainedRows(intervals, part.reading_indices, part.is_certain and has_times)
                )
    return merge_rows(frozenset(parts))


def create_source_finder(
    patterns: Iterable[str], files: Sequence[InputFile]
) -> Callable[[str], str | None]:
    """Return a function that gives the pattern which selects a normalized name, if there is one."""
    paths: dict[str, list[str]] = defaultdict(list)
    for pattern in patterns:
        locations = {re.sub(r"/metadata/[^/]*\.json\Z", "", pattern)}
        if CATALOG_URL.match(pattern):
            locations = {file.name.rpartition("/data/")[0] for file in files if file.table_key}
        for path in map(normpath, locations):
            paths[get_listing_prefix(f"{path}/")].append(path)

    def find_source(name: str) -> str | None:
        prefixes = accumulate(f"{component}/" for component in name.split("/"))
        candidates = (path for prefix in prefixes for path in paths.get(prefix, ()))
        return next((path for path in candidates if match_key(path, name)), None)

    return find_source
