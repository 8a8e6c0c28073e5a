"""Decides what a job does if it cannot continue a model. See docs/guides/nightly.md."""

import logging
from collections.abc import Sequence
from pathlib import PurePath

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job, has_same_date, list_patterns
from scatterfit.config.nightly import has_date_range
from scatterfit.core.input_files import FileSource
from scatterfit.nightly.chain import Chain, add_run, describe_row_filter, get_comparable_kind
from scatterfit.nightly.warm_start import create_warm_start_error
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.run import Run
from scatterfit.service.submission.base_errors import (
    LateRowsError,
    NoUnseenRowsError,
    ReplacedFilesError,
    UnusableBaseError,
)
from scatterfit.service.submission.continuation import MAX_REPEATED_SHARE, Continuation
from scatterfit.service.submission.frames import FRAME_PREFIX
from scatterfit.service.submission.selection import Selection

_logger = logging.getLogger(__name__)


def check_date_range(job: Job, base: Job) -> None:
    """After missed nights, two windows are disjoint. No later one could compete with both."""
    templates = job.data.path_templates
    has_range = any(has_date_range(templates[p][0]) for p in job.data.train if p in templates)
    is_window = base.warm_start_run is None and len(list_patterns(base.data.train)) > 1
    is_declared = job.warm_start_run or job.data.train_range
    if has_range and is_window and not has_same_date(base, job) and not is_declared:
        raise UnusableBaseError("data.train has a date range. Use data.train_range to continue it")


def reject_base(job: Job, selection: Selection, base: Run, error: UnusableBaseError) -> None:
    """Raise `InvalidJobError`, or note that the run starts from scratch."""
    if isinstance(error, ReplacedFilesError):
        has_times = all(get_comparable_kind(job.data, file) for file in selection.train)
        if not (job.data.time and has_times):
            remedy = "set data.time to the column with each row's time"
            if job.data.time:
                remedy = "set data.train_range, because the files have no bounds of data.time"
            raise create_warm_start_error(job, base, f"{error}: {remedy}") from None
    if isinstance(error, LateRowsError) and job.registry is None:
        remedy = "That key needs a [registry] table. Without one, start data.train_range later"
        raise create_warm_start_error(job, base, f"{error}. {remedy}") from None
    if job.warm_start_run is not None or isinstance(error, NoUnseenRowsError | LateRowsError):
        raise create_warm_start_error(job, base, str(error)) from None
    note = f"note: this run starts from scratch, and not from run {base.spec.run_id}: {error}"
    if isinstance(error, ReplacedFilesError):
        note += ". If they are, name that run as warm_start_run once"
    _logger.warning(note)


def repeats_run(job: Job, selection: Selection, run: Run, source: FileSource) -> bool:
    """Return whether `job` names the input of `run` again, which may have been corrected since.

    Another `data.train_range` or filter does so if it selects enough of the rows of `run`.
    """
    config = job.data
    other = run.spec.job.data
    if (
        _list_sources(other) <= _list_sources(config)
        and describe_row_filter(other) == describe_row_filter(config)
        and other.train_range == config.train_range
    ):
        return config.time is None or _shares_rows(job, selection, run, source)
    if not config.train_range:  # `Continuation.select_unseen_rows` measures the repetition.
        return False
    continuation = Continuation(job, selection, add_run(Chain(), run.spec), source)
    row_count = msgspec.json.decode(run.spec.inputs, type=Inputs).train.summary.row_count
    return continuation.estimate_trained_row_count() > MAX_REPEATED_SHARE * row_count


def check_replaced_runs(
    job: Job, selection: Selection, runs: Sequence[Run], source: FileSource
) -> None:
    """Refuse to drop a model of the job's date that has trained on entirely other rows."""
    for run in runs:
        if not _shares_rows(job, selection, run, source):
            raise create_warm_start_error(
                job,
                run,
                f"its chain has trained on the job's rows, and an earlier model lacks the other "
                f"rows that it added for {job.date}. Select those too, or discard them with "
                f"`scatterfit registry rollback {job.name}`",
            )


def _shares_rows(job: Job, selection: Selection, run: Run, source: FileSource) -> bool:
    return Continuation(job, selection, add_run(Chain(), run.spec), source).has_trained_rows()


def _list_sources(config: DataConfig) -> set[str]:
    """A frame has another temporary directory in each run."""
    patterns = list_patterns(config.train)
    return {PurePath(path).name if path.startswith(FRAME_PREFIX) else path for path in patterns}
