"""Which of a job's files have rows that an earlier run has read. See docs/guides/nightly.md."""

import datetime
import re
from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate
from os.path import normpath
from typing import NamedTuple

import xxhash

from scatterfit.config.data import DataConfig
from scatterfit.config.job import CATALOG_URL, list_patterns
from scatterfit.config.sql.program import list_steps
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.paths import Date, index_path_days
from scatterfit.data.sources.local import LocalStorage
from scatterfit.data.sources.patterns import get_listing_prefix, match_key
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, list_ranges

_ETAG_PREFIX = re.compile(r"^.*(?=[0-9a-f]{16}-[0-9a-f]+\"?$)")
"""The part of an emulator's ETag that a copy of its directory can change."""
_DATE = re.compile(r"\b(\d{4}[-/]\d\d[-/]\d\d|20\d\d(0[1-9]|1[0-2])[0-3]\d)(?!\d)")
MAX_POSTDATED_SHARE = 0.05
"""Of a run's bytes, that which may be dated after its last day, as by wrong clocks."""


class FileMatch(NamedTuple):
    """How a file of the job derives from the training files of an earlier run."""

    share: float
    """Of the file's bytes, that which the run has read. It is an estimate if `is_rewritten`."""
    is_rewritten: bool
    """Whether the rows have other bytes, and possibly another order."""
    max_holdout_fraction: float
    """The lowest of those training files."""
    deleted_row_count: int = 0
    """For a table's file, the most rows that the table can have lost since the run."""

    @property
    def is_identical(self) -> bool:
        return self.share == 1 and not self.is_rewritten


class _Rewrite(NamedTuple):
    removed_files: list[InputFile]
    added_indices: list[int]


class FileMatcher:
    """Compares `files`, which `patterns` of `config` have selected, with those of earlier runs."""

    def __init__(
        self, config: DataConfig, patterns: str | tuple[str, ...], files: Sequence[InputFile]
    ) -> None:
        self._config = config
        self._patterns = set(list_patterns(patterns))
        self._files = files
        self._names = {normpath(file.name) for file in files}
        self._indices: dict[str, set[int]] = defaultdict(set)
        """By name, and by digest or ETag."""
        self._undigested_indices: dict[int, list[int]] = defaultdict(list)
        """The local files by size. They are read only if a trained file has that size."""
        for index, file in enumerate(files):
            self._indices[normpath(file.name)].add(index)
            if key := file.digest or file.etag:
                self._indices[key].add(index)
            elif not file.bucket:
                self._undigested_indices[file.size].append(index)
        self._digests: dict[int, dict[int, xxhash.xxh3_64]] = {}
        """By file index and prefix size."""

    def match_files(
        self, run: DataConfig, files: Sequence[InputFile], run_date: datetime.date | None = None
    ) -> dict[int, FileMatch]:
        """Return the matches with the training `files` of the job table `run`, by file index.

        From `run_date` on, a day was incomplete, so its other files are not taken for rewrites.
        """
        has_same_names = self._names == {normpath(file.name) for file in files}
        matches = {}
        missing_files = []
        for file in sorted(files, key=lambda file: (file.size, -file.max_holdout_fraction)):
            if not file.size:
                continue
            indices = self._find_bytes(file, has_same_names)
            for index in indices:
                share = file.size / self._files[index].size
                matches[index] = FileMatch(share, False, file.max_holdout_fraction)
            if not indices:
                missing_files.append(file)
        added = [i for i, file in enumerate(self._files) if file.size and i not in matches]
        change = _Rewrite(self._select_removed(missing_files, run), added)
        if not all(change):
            return matches
        for rewrite in filter(all, self._split_by_day(change, run, files, run_date)):
            matches |= dict.fromkeys(rewrite.added_indices, self._match_rewrite(rewrite, files))
        if all(copies := self._select_table_copies(change)):
            return dict.fromkeys(copies.added_indices, self._match_rewrite(copies, files)) | matches
        return matches

    def _match_rewrite(self, rewrite: _Rewrite, trained_files: Sequence[InputFile]) -> FileMatch:
        removed = rewrite.removed_files
        added = [self._files[index] for index in rewrite.added_indices]
        share = sum(file.size for file in removed) / sum(file.size for file in added)
        deleted_count = 0
        if deletions := added[0].deletions:
            last_commit = max((c for file in trained_files for c in file.commit_range), default=0)
            deleted_count = sum(count for commit, count in deletions if commit > last_commit)
        if deleted_count and (added_count := sum(file.row_count for file in added)):
            if all(file.row_count for file in removed):
                share = sum(file.row_count for file in removed) / added_count
            share -= deleted_count / added_count
        fraction = min(file.max_holdout_fraction for file in removed)
        return FileMatch(min(1, max(0, share)), True, fraction, deleted_count)

    def _find_bytes(self, trained: InputFile, has_same_names: bool) -> list[int]:
        """Return the indices of the files that begin with the bytes of `trained`."""

        def has_bytes(index: int) -> bool:
            file = self._files[index]
            if trained.digest and file.digest:
                return file.digest == trained.digest
            if trained.digest and not file.bucket:
                is_long_enough = file.size >= trained.size
                return is_long_enough and self._digest_prefix(index, trained.size) == trained.digest
            # A job that names the same objects again has replaced them, unless their ETags are
            # equal. Otherwise another ETag is no evidence, because a restore changes it too.
            is_replaced = bool(file.etag) and has_same_names
            is_restored = normpath(file.name) == normpath(trained.name) and not is_replaced
            versions = {_ETAG_PREFIX.sub("", etag) for etag in (file.etag, trained.etag)}
            has_same_etag = bool(file.etag) and len(versions) == 1
            return file.size == trained.size and (has_same_etag or is_restored)

        def find_indices(*keys: str) -> list[int]:
            return [i for key in keys for i in self._indices.get(key, ()) if has_bytes(i)]

        if indices := find_indices(normpath(trained.name)):
            return indices
        for index in self._undigested_indices.pop(trained.size, ()) if trained.digest else ():
            self._indices[self._digest_prefix(index, trained.size)].add(index)
        return find_indices(trained.digest, trained.etag)

    def _digest_prefix(self, index: int, size: int) -> str:
        """Return the `InputFile.digest` of a local file's first `size` bytes."""
        digests = self._digests.setdefault(index, {0: xxhash.xxh3_64()})
        offset = max(offset for offset in digests if offset <= size)
        for start, end in list_ranges(offset, size, DIGEST_RANGE_SIZE):
            digests[end] = digests[start].copy()
            digests[end].update(LocalStorage().read_file(self._files[index], start, end))
        return digests[size].hexdigest()

    def _select_removed(self, missing_files: list[InputFile], run: DataConfig) -> list[InputFile]:
        """Return the files that the job would select if they still existed."""
        has_same_catalog = any(map(CATALOG_URL.match, self._patterns & {*list_patterns(run.train)}))
        patterns: dict[str, list[str]] = defaultdict(list)
        for pattern in self._patterns:
            path = normpath(re.sub(r"/metadata/[^/]*\.json\Z", "", pattern))
            patterns[get_listing_prefix(f"{path}/")].append(path)

        def is_selected(name: str) -> bool:
            prefixes = accumulate(f"{component}/" for component in name.split("/"))
            return any(match_key(p, name) for prefix in prefixes for p in patterns.get(prefix, ()))

        return [
            file
            for file in missing_files
            if (file.table_key and has_same_catalog) or is_selected(normpath(file.name))
        ]

    def _select_table_copies(self, change: _Rewrite) -> _Rewrite:
        """Return the copies of old rows that a table's log shows."""
        removed = [file for file in change.removed_files if file.commit_range]
        last_commit = max((file.commit_range[-1] for file in removed), default=0)
        ranges = {index: self._files[index].commit_range for index in change.added_indices}
        copies = [index for index, commits in ranges.items() if len(commits) > 1]
        return _Rewrite(removed, [index for index in copies if ranges[index][0] <= last_commit])

    def _split_by_day(
        self,
        change: _Rewrite,
        run: DataConfig,
        trained_files: Sequence[InputFile],
        run_date: datetime.date | None,
    ) -> list[_Rewrite]:
        """Return the change of each complete day that paths state. Other paths may get new rows."""
        days = index_path_days(file.name for file in (*trained_files, *self._files))
        rewrites: dict[Date, _Rewrite] = defaultdict(lambda: _Rewrite([], []))
        for file in change.removed_files:
            rewrites[days.get(file.name, ())].removed_files.append(file)
        for index in change.added_indices:
            rewrites[days.get(self._files[index].name, ())].added_indices.append(index)
        # A directory that is emptied after each run then receives the rest of an incomplete day.
        incomplete_day: Date = (run_date or datetime.date.max).timetuple()[:3]
        has_same_paths = self._patterns == set(list_patterns(run.train))
        if has_same_paths and are_filters_equal_without_dates(run, self._config):
            incomplete_day = min(incomplete_day, _find_last_day(trained_files, days))
        return [rewrite for day, rewrite in rewrites.items() if () < day < incomplete_day]


def _find_last_day(files: Sequence[InputFile], days: dict[str, Date]) -> Date:
    sizes = sorted((days[file.name], file.size) for file in files if file.name in days)
    remaining_size = (1 - MAX_POSTDATED_SHARE) * sum(size for _, size in sizes)
    for day, size in sizes:
        remaining_size -= size
        if remaining_size < 0:
            return day
    return ()


def are_filters_equal_without_dates(first: DataConfig, second: DataConfig) -> bool:
    return _DATE.sub("", describe_filter(first)) == _DATE.sub("", describe_filter(second))


def describe_filter(config: DataConfig) -> str:
    """Return the text of `data.filter` and of the derived columns that it reads."""
    steps = list_steps(config, (), has_filter=True)
    return "\n".join(config.derived[s.name] if s.name else str(config.filter) for s in steps)
