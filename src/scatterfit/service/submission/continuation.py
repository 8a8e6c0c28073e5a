"""Applies the record of a chain to the training rows and the holdout of its next run."""

import logging
import math
from collections.abc import Mapping, Sequence
from functools import cache, reduce
from os.path import normpath

from msgspec.structs import replace

from scatterfit.config.data import TimeRange
from scatterfit.config.job import Job
from scatterfit.core.input_files import FileSource, InputFile, TimeKind
from scatterfit.core.row_counts import RowCount
from scatterfit.data.dataset import Dataset, describe_files
from scatterfit.data.order.intervals import (
    ALL_TIMES,
    Intervals,
    intersect_intervals,
    subtract_intervals,
)
from scatterfit.data.order.times import exclude_times, merge_intervals
from scatterfit.nightly.chain import (
    Chain,
    Reading,
    compute_split_digest,
    describe_row_filter,
    get_comparable_kind,
    get_file_times,
    list_last_files,
    unite_instants,
)
from scatterfit.nightly.chain_matching import (
    ChainMatcher,
    FileMatch,
    get_unseen_fraction,
    select_matches,
    select_readings,
)
from scatterfit.protocol.spec import RunSpec
from scatterfit.service.submission.base_errors import (
    NoUnseenRowsError,
    ReplacedFilesError,
    UnusableBaseError,
)
from scatterfit.service.submission.copied_files import find_untimed_copies, match_copies
from scatterfit.service.submission.file_scans import (
    FileTimes,
)
from scatterfit.service.submission.recounting import Copies, Recounter
from scatterfit.service.submission.selection import Selection
from scatterfit.service.submission.trained_rows import TrainedRowMeter
from scatterfit.service.submission.trained_times import TrainedTimes

MAX_REPEATED_SHARE = 0.25
"""A range of two days repeats about half of its rows. A small fixed file beside the logs does not
justify the loss of all earlier nights."""

_logger = logging.getLogger(__name__)


class Continuation:
    """A job, its listed files and the record of its base. The methods block."""

    def __init__(self, job: Job, selection: Selection, chain: Chain, source: FileSource) -> None:
        self._job = job
        self._config = replace(job.data, table_schemas=selection.table_schemas)
        self._selection = selection
        self._chain = chain
        self._source = source
        self._matcher = ChainMatcher(chain, job.data, job.data.train, selection.train)
        self._matches = select_matches(self._config, selection.train, self._matcher.matches)
        self._trained_counts: dict[int, RowCount] = {}

    def update_record(self) -> Chain:
        """Return the record that the run stores."""
        counts = self._chain.counts
        counts = replace(counts, hours=counts.hours | self._trained_counts)
        chain = replace(self._matcher.update_record(self._job), counts=counts)
        if self._job.registry and self._job.registry.keep_count:
            return self._matcher.expire_unlisted_files(chain, self._selection.holdout)
        return chain

    def has_trained_rows(self) -> bool:
        """Return whether the chain may have trained on a row of `data.train`."""
        return any(self._create_meter(self._selection.train).measure_shares(self._matches).values())

    def estimate_trained_row_count(self) -> float:
        """Return about how many rows of `data.train` the chain has trained on or held out."""
        files: list[InputFile] = []
        matches = {}
        for index, match in self._matches.items():
            times = merge_intervals(*(part.intervals for part in match.rows if part.is_certain))
            file = self._selection.train[index]
            if kept := times and exclude_times(file, subtract_intervals(ALL_TIMES, times)):
                matches[len(files)] = match
                files.append(kept)
        if not files:
            return 0.0
        meter = self._create_meter(files)
        return sum(meter.measure_shares(matches, True).values()) * meter.estimate_row_count()

    def select_unseen_rows(self, base: RunSpec) -> Selection:
        """Return the job's files, with a range or a registry without the trained times."""
        config = self._config
        files = self._selection.train
        copies = self._match_copies(base, self._matcher, files, config.train_range)
        self._matches = select_matches(config, files, self._matcher.matches)
        if not config.train_range:
            self._check_repeated_share()
        if config.train_range or (self._job.registry and config.time):
            trained = TrainedTimes(self._chain, config, base, files, self._matches, self._source)
            policy = self._job.registry.late_rows if self._job.registry else None
            repeated_times = trained.select_late_rows(copies, policy)
            self._matcher.replace_filters(trained.confirmed_times, describe_row_filter(config))
            self._matches = trained.matches
            self._trained_counts = trained.trained_counts
            self._prefer_trained_records(trained)
            self._exclude_trained_times(trained, repeated_times)
            if not repeated_times:
                self._check_repeated_share()
        self._check_holdout(base)
        return self._selection

    def limit_held_out_rows(self, train: Dataset) -> Dataset:
        """Keep `data.holdout_fraction` from selecting trained rows of `select_unseen_rows`."""
        if not (fraction := self._config.holdout_fraction):
            return train
        digests = {
            intervals: compute_split_digest(train.config, train.config, intervals)
            for intervals in {(), *(file.excluded_intervals for file in train.files)}
        }
        conflicts = {}
        limits = {}
        for index, match in self._matches.items():
            file = self._selection.train[index]
            digest = match.get_split_digest(train.config, digests[file.excluded_intervals])

            def has_conflict(reading: Reading, digest: str = digest) -> bool:
                return reading.get_unseen_fraction(digest) < fraction

            if rows := select_readings(self._chain, match.rows, has_conflict):
                conflicts[index] = match._replace(rows=rows)
                limits[file.name] = get_unseen_fraction(self._chain, rows, digest)
        conflicts = self._confirm_matches(self._selection.train, conflicts, must_sample=False)
        shared = [self._selection.train[index] for index in sorted(conflicts)]
        limits = {file.name: limits[file.name] for file in shared}
        names = describe_files(shared)
        cause = f"chain has trained on rows that data.holdout_fraction selects from {names}"
        if not any(file.size and limits.get(file.name, 1) for file in train.files):
            if not all(match.is_certain for match in conflicts.values()):
                raise ReplacedFilesError(self._selection.train, conflicts)
            raise UnusableBaseError(
                f"its {cause}: add newer files to data.train, or use data.holdout_range instead"
            )
        if shared:
            _logger.warning(f"note: the warm-start {cause}, so those are not held out")
        limits |= self._limit_possible_copies(digests[()], fraction)
        files = (replace(f, max_holdout_fraction=limits.get(f.name, 1.0)) for f in train.files)
        return replace(train, files=tuple(files))

    def _limit_possible_copies(self, digest: str, fraction: float) -> dict[str, float]:
        """A new file may be a converted copy, so it keeps the fraction unless its time is new."""
        fractions = (reading.get_unseen_fraction(digest) for reading in self._chain.readings)
        if (limit := min(filter(None, fractions), default=1.0)) >= fraction:
            return {}

        @cache
        def get_trained_times(kind: TimeKind | None) -> Intervals:
            files = (file for file in self._chain.files if kind in (None, file.time_kind))
            return merge_intervals(*(file.intervals for file in files))

        files = [
            file
            for index, file in enumerate(self._selection.train)
            if index not in self._matches
            and intersect_intervals(
                get_trained_times(get_comparable_kind(self._config, file)),
                get_file_times(self._config, file),
            )
        ]
        if files:
            _logger.warning(
                f"note: only the warm-start chain's fraction of {limit:g} is held out from "
                f"{describe_files(files)}, because data.time does not show that the rows are new"
            )
        return {file.name: limit for file in files}

    def _check_repeated_share(self) -> None:
        """Further epochs overfit, so only `warm_start_run` can ask for them."""
        if self._job.warm_start_run is not None:
            return
        files = self._selection.train
        meter = self._create_meter(files)
        parts = (  # No head repeats the rows of `trained_intervals`.
            (index, match.remove_times(merge_intervals(*files[index].trained_intervals)))
            for index, match in self._matches.items()
        )
        matches = {index: match for index, match in parts if match.rows}
        certain = {
            index: match._replace(rows=rows)
            for index, match in matches.items()
            if (rows := tuple(part for part in match.rows if part.is_certain))
        }
        share = sum(meter.measure_shares(certain).values())
        if share > MAX_REPEATED_SHARE:
            raise UnusableBaseError(f"its chain has already trained on {share:.0%} of data.train")
        if certain != matches and sum(meter.measure_shares(matches).values()) > MAX_REPEATED_SHARE:
            raise ReplacedFilesError(files, self._matches)

    def _match_copies(
        self,
        base: RunSpec,
        matcher: ChainMatcher,
        files: Sequence[InputFile],
        time_range: TimeRange | None,
    ) -> Copies:
        recounter = Recounter(self._chain, self._config, base, files, self._source)
        return match_copies(self._chain, self._config, files, recounter, matcher, time_range)

    def _prefer_trained_records(self, trained: TrainedTimes) -> None:
        """A late record with a trained id must be the duplicate, whatever its time and its name."""
        names = {self._selection.train[index].name for index in self._matches}
        files = sorted(self._selection.listed_rows, key=lambda file: file.name not in names)
        times = unite_instants(self._chain.files)
        end_time = int(min(times[-1][1] if times else math.inf, 2**62))
        late = {
            self._selection.train[i].name: t for i, t in trained.select_late_times(end_time).items()
        }
        entries = list_last_files(self._matcher.update_record(self._job))
        arrival_times = {entry.name: entry.arrival_time for entry in entries}
        self._selection = self._selection._replace(
            listed_rows=files,
            trained_file_count=sum(file.name in names for file in files),
            trained_end_time=end_time,
            late_times={i: late[file.name] for i, file in enumerate(files) if file.name in late},
            arrival_times={
                index: time
                for index, file in enumerate(files)
                if file.name in names
                and (time := arrival_times.get(normpath(file.name))) is not None
            },
        )

    def _exclude_trained_times(self, trained: TrainedTimes, repeated_times: FileTimes) -> None:
        files: list[InputFile] = []
        matches = {}
        for index, file in enumerate(self._selection.train):
            if (match := self._matches.get(index)) is None:
                files.append(file)
                continue
            if self._is_trained_without_instants(file, match):
                continue
            head_times = tuple(
                subtract_intervals(trained.get_times(index, i), repeated_times.get(index, ()))
                for i in range(len(self._config.label_names))
            )
            if len(set(head_times)) > 1:
                file = replace(file, trained_intervals=head_times)
            times = reduce(intersect_intervals, head_times)
            unseen_times = subtract_intervals(get_file_times(self._config, file), times)
            if unseen_times and (unseen := exclude_times(file, times)):
                matches[len(files)] = match
                files.append(unseen)
        if not any(file.size for file in files):
            raise NoUnseenRowsError("its chain has trained on all times that the job selects")
        self._selection = self._selection._replace(
            train=files, trained_cutoffs=self._chain.trained_cutoffs
        )
        self._matches = select_matches(self._config, files, matches)

    def _is_trained_without_instants(self, file: InputFile, match: FileMatch) -> bool:
        """Return whether each head has trained on an unchanged file whose times are numbers.

        A job with `warm_start_run` may ask for further epochs on such a file.
        """
        is_unchanged = match.share == 1 and not match.is_rewritten
        if file.time_kind != "number" or not is_unchanged or self._job.warm_start_run:
            return False
        filters = (None, describe_row_filter(self._config))
        file_times = get_file_times(self._config, file)
        readings = (
            self._chain.readings[index]
            for part in match.rows
            if part.is_certain and not subtract_intervals(file_times, part.intervals)
            for index in part.reading_indices
        )
        label_indices = {r.label_index for r in readings if r.row_filter in filters}
        return label_indices.issuperset(range(len(self._config.label_names)))

    def _check_holdout(self, base: RunSpec) -> None:
        config = self._config
        if not (files := self._selection.holdout):
            return
        matcher = ChainMatcher(self._chain, config, config.holdout or config.train, files)
        self._match_copies(base, matcher, files, None)
        # Files without rows are equal too.
        matches = self._confirm_matches(
            files, select_matches(self._config, files, matcher.matches), must_sample=True
        )
        shared = [files[index] for index in sorted(matches) if matches[index].is_certain]
        recounter = Recounter(self._chain, config, base, files, self._source)
        if shared := shared or find_untimed_copies(files, recounter):
            key = "data.holdout_range" if config.holdout_range else "data.holdout"
            raise UnusableBaseError(
                f"its chain has trained on rows of {key} ({describe_files(shared)})"
            )
        if matches:
            raise ReplacedFilesError(files, matches)

    def _confirm_matches(
        self, files: Sequence[InputFile], matches: Mapping[int, FileMatch], must_sample: bool
    ) -> dict[int, FileMatch]:
        """Drop the matches in which the filters select other rows than the job does."""
        shares = self._create_meter(files).measure_shares(matches, must_sample)
        has_shared_rows = any(shares.values())
        return {i: match for i, match in matches.items() if shares.get(i, has_shared_rows)}

    def _create_meter(self, files: Sequence[InputFile]) -> TrainedRowMeter:
        return TrainedRowMeter(self._chain, self._config, files, self._source)
