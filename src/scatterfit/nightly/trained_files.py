"""Which of a job's files have rows that an earlier run has read. See docs/guides/nightly.md."""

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
from scatterfit.data.files.local import LocalStorage
from scatterfit.data.files.patterns import get_listing_prefix, match_key
from scatterfit.data.inspection.paths import Date, index_path_days
from scatterfit.protocol.inputs import DIGEST_RANGE_SIZE, list_ranges

_ETAG_PREFIX = re.compile(r"^.*(?=[0-9a-f]{16}-[0-9a-f]+\"?$)")
"""The part of an emulator's ETag that a copy of its directory can change."""


class FileMatch(NamedTuple):
    """How a file of the job derives from the training files of an earlier run."""

    share: float
    """Of the file's bytes, that which the run has read. It is an estimate if `is_rewritten`."""
    is_rewritten: bool
    """Whether the rows have other bytes, and possibly another order."""
    max_holdout_fraction: float
    """The lowest of those training files."""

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

    def match_files(self, run: DataConfig, files: Sequence[InputFile]) -> dict[int, FileMatch]:
        """Return the matches with the training `files` of the job table `run`, by file index."""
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
        rewrites = (self._select_table_copies(change), *self._split_by_day(change, run, files))
        for removed_files, added_indices in filter(all, rewrites):
            removed_size = sum(file.size for file in removed_files)
            share = min(1, removed_size / sum(self._files[index].size for index in added_indices))
            fraction = min(file.max_holdout_fraction for file in removed_files)
            matches |= dict.fromkeys(added_indices, FileMatch(share, True, fraction))
        return matches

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
        self, change: _Rewrite, run: DataConfig, trained_files: Sequence[InputFile]
    ) -> list[_Rewrite]:
        """Return the change of each day that paths state. Other paths may get new rows."""
        days = index_path_days(file.name for file in (*trained_files, *self._files))
        rewrites: dict[Date, _Rewrite] = defaultdict(lambda: _Rewrite([], []))
        for file in change.removed_files:
            rewrites[days.get(file.name, ())].removed_files.append(file)
        for index in change.added_indices:
            rewrites[days.get(self._files[index].name, ())].added_indices.append(index)
        has_same_paths = self._patterns == set(list_patterns(run.train))
        if has_same_paths and describe_filter(run) == describe_filter(self._config):
            # A directory that is emptied after each run then receives the rest of the last day.
            rewrites.pop(max(days.get(file.name, ()) for file in trained_files), None)
        return [rewrite for day, rewrite in rewrites.items() if day]


def describe_filter(config: DataConfig) -> str:
    """Return the text of `data.filter` and of the derived columns that it reads."""
    steps = list_steps(config, (), has_filter=True)
    return "\n".join(config.derived[s.name] if s.name else str(config.filter) for s in steps)
