"""Finds the rows of a job's files that a chain has trained on, without decoding a file."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache
from itertools import accumulate
from os.path import normpath
from typing import NamedTuple

import xxhash
from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import CATALOG_URL, Job, list_patterns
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
    TrainedFile,
    TrainedRows,
    describe_file,
    get_comparable_kind,
    get_file_times,
    get_version,
    merge_files,
    merge_rows,
)
from scatterfit.nightly.chain_expiry import expire_files, generalize_pattern, may_be_expired_file
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, list_ranges


class FileMatch(NamedTuple):
    """The rows of one file that the chain has trained on, or may have."""

    rows: tuple[TrainedRows, ...]
    share: float = 1.0
    """Of the file's bytes, those that were read: its start, or an estimate if `is_rewritten`."""
    is_rewritten: bool = False
    """Whether the rows have other bytes, and possibly another order."""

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

    A file has trained rows if it begins with the bytes of a trained file. Otherwise it has those of
    each trained file that its path would select but that is gone, as far as their times overlap.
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
        self._present_versions: set[tuple[int, str]] = set()
        self.matches: dict[int, FileMatch] = {}
        """By index in `files`."""
        self._match_bytes()
        self._match_replacements(self._patterns)

    def add_copies(self, copied_times: Mapping[int, Intervals]) -> None:
        """Match the files whose rows at `copied_times` equal trained ones, by file index."""
        timed_files = [file for file in self._chain.files if file.time_kind == "instant"]
        rows = _list_replaced_rows(timed_files, "instant") if copied_times else ()
        for index, times in copied_times.items():
            self.matches[index] = FileMatch(_select_rows(rows, times), is_rewritten=True)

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
        find_pattern = _create_source_finder(map(generalize_pattern, self._patterns), self._files)
        # Otherwise a fixed holdout among the logs could be taken for an expired file.
        files = [*self._files, *(file for file in holdout if find_pattern(normpath(file.name)))]
        times = merge_intervals(*(get_file_times(self._config, f) for f in files if f.size))
        return expire_files(chain, times, find_pattern)

    def _match_bytes(self) -> None:
        rows: dict[tuple[int, str], set[TrainedRows]] = defaultdict(set)
        namesakes = defaultdict(list)
        for trained in self._chain.files:
            rows[trained.size, trained.version].update(trained.rows)
            namesakes[trained.name].append(trained)
        sizes = {size for size, _ in rows}
        merge_versions = cache(
            lambda *keys: merge_rows(frozenset().union(*(rows[k] for k in keys)))
        )
        for index, file in enumerate(self._files):
            prefix_sizes = {file.size} & sizes
            if not get_version(file):
                prefix_sizes.update(self._list_prefix_sizes(file, namesakes[normpath(file.name)]))
            keys = [(size, self._get_version(index, size)) for size in sorted(prefix_sizes)]
            if keys := [key for key in keys if key in rows]:
                self._present_versions.update(keys)
                self.matches[index] = FileMatch(merge_versions(*keys), keys[-1][0] / file.size)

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

    def _match_replacements(self, patterns: Sequence[str]) -> None:
        config = self._config
        find_source = _create_source_finder(patterns, self._files)
        added = defaultdict(list)
        for index, file in enumerate(self._files):
            if file.size and index not in self.matches:
                added[find_source(normpath(file.name))].append(index)
        # Such a job names its whole log, which may have been moved or converted.
        partial_paths = {*config.path_templates, *list_patterns(config.holdout)}
        is_whole_log = config.train_range and partial_paths.isdisjoint(patterns)
        removed = defaultdict(list)
        moved = []
        for trained in self._chain.files if added else ():
            if trained.intervals and (trained.size, trained.version) not in self._present_versions:
                if source := find_source(trained.name):
                    removed[source].append(trained)
                elif is_whole_log and trained.time_kind == "instant":
                    moved.append(trained)
        expired = [trained for trained in self._chain.files if trained.expired_pattern]
        for source, indices in added.items():
            replaced = removed.get(source or "", [])
            files = [self._files[index] for index in indices]
            relisted = [
                trained
                for trained in expired
                if any(may_be_expired_file(config, file, trained, bool(replaced)) for file in files)
            ]
            self._match_source([*replaced, *moved, *relisted], indices)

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
        self.matches |= {index: FileMatch(rows, share, True) for index, rows in matched.items()}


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


def _create_source_finder(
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
