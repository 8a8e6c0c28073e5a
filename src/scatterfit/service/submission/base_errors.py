"""Why a job cannot continue a chain. `reject_base` decides what follows."""

from collections.abc import Mapping, Sequence

from scatterfit.config.times import format_time
from scatterfit.core.input_files import InputFile
from scatterfit.data.dataset import describe_files
from scatterfit.nightly.chain_matching import (
    FileMatch,
)
from scatterfit.service.submission.file_scans import FileTimes


class UnusableBaseError(Exception):
    """The job cannot continue a chain. The message is the cause."""


class ReplacedFilesError(UnusableBaseError):
    """Only `data.time` could show whether the job can continue the chain."""

    def __init__(self, files: Sequence[InputFile], matches: Mapping[int, FileMatch]) -> None:
        names = describe_files([files[i] for i in sorted(matches) if not matches[i].is_certain])
        super().__init__(
            f"{names} replaced files that its chain has trained on, and no time shows whether "
            "their rows are new"
        )


class NoUnseenRowsError(UnusableBaseError):
    """The chain has trained on all of `data.train_range`, whose new logs may still arrive."""


class LateRowsError(UnusableBaseError):
    """Only `registry.late_rows` decides between repeating trained rows and losing late ones."""

    def __init__(self, files: Sequence[InputFile], times: FileTimes, cause: str) -> None:
        names = describe_files([files[index] for index in sorted(times)])
        start_time = format_time(min(intervals[0][0] for intervals in times.values()))
        super().__init__(
            f"{names} may have late rows among those that its chain has trained on "
            f"since {start_time}, because {cause}: set registry.late_rows to "
            '"train" to train on the affected hours again, or to "skip" to leave late rows out'
        )
