"""The Calder job and the fortnight job as the planner sees them, without their files.

The layouts and the distinct values were measured on files of the full-size generators.
"""

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import load_job
from scatterfit.core.input_files import InputFile
from scatterfit.core.rate_model import RateModel
from scatterfit.core.rows import HeadSummary, InputSummary, RowOptions
from scatterfit.data.dataset import Dataset
from scatterfit.data.formats.interface import Layout
from scatterfit.data.skew import FieldSkew, Skew
from scatterfit.preparation.join.spec import KeyInput, LabelJoin
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.defaults import resolve_job

CALDER_LAYOUT = Layout(format="parquet", row_size=76, unit_size=30_400_000)
CALDER_FIELDS = (18_900, 16_400, 5), (10_800, 8500, 4), (3500, 1750, 4), (1260, 550, 5), (45, 0, 21)
IMPRESSION_LAYOUT = Layout(format="parquet", row_size=67, unit_size=16_700_000, read_fraction=0.53)
IMPRESSION_FIELDS = (40_350, 39_750, 2), (15_400, 9500, 4), (5800, 1700, 2), (43, 0, 12)
EVENT_LAYOUT = Layout(format="jsonl", row_size=25, expansion=3.7, is_streamed=True)
HOLDOUT_ROW_COUNT = 2_000_000
RATE_MODEL = RateModel((), (0.7, 1.3))
"""Only its spread matters to the planner."""


def describe_files(row_count, file_count, layout):
    return (InputFile("part", round(row_count * layout.row_size / file_count)),) * file_count


def describe_inputs(summary, file_count, layout, fields, config):
    train = Dataset(
        files=describe_files(summary.row_count, file_count, layout),
        config=config,
        options=RowOptions(),
        summary=summary,
        is_exact=False,
        layout=layout,
        skew=Skew(42_000, tuple(FieldSkew(*field) for field in fields)),
    )
    files = describe_files(HOLDOUT_ROW_COUNT, 8, layout)
    holdout = replace(train, files=files, summary=replace(summary, row_count=HOLDOUT_ROW_COUNT))
    return Inputs(train, holdout)


def describe_calder(scale=1.0):
    summary = InputSummary(39, 13, round(scale * 1.676e9), 0.034, rate_model=RATE_MODEL)
    config = DataConfig(train=())
    return describe_inputs(summary, round(scale * 4190), CALDER_LAYOUT, CALDER_FIELDS, config)


def describe_stream(row_count, file_count, layout):
    files = describe_files(row_count, file_count, layout)
    return KeyInput(
        files=files,
        config=DataConfig(train=(), row_id="id"),
        requires_times=True,
        layout=replace(layout, unit_size=layout.unit_size or files[0].size),
        row_count=round(row_count),
        exchange_size=round(13.2 * row_count),
    )


def describe_fortnight_join(row_count=5e9):
    events = {
        "clicked": describe_stream(0.022 * row_count, 720, EVENT_LAYOUT),
        "converted": describe_stream(0.0022 * row_count, 540, EVENT_LAYOUT),
    }
    layout = replace(IMPRESSION_LAYOUT, read_fraction=0.56)
    return LabelJoin(describe_stream(1.01 * row_count, 3570, layout), events)


def describe_fortnight(scale=1.0):
    heads = HeadSummary(0.0215, 1.0), HeadSummary(0.106, 0.02)
    summary = InputSummary(20, 3, round(scale * 5e9), 0.0215, heads=heads, rate_model=RATE_MODEL)
    summary = replace(summary, conditional_label_indices=(1,))
    names = tuple(f"feature_{index}" for index in range(20))
    config = DataConfig(train=(), row_id="id", numeric=names[:3], categorical=names[3:])
    inputs = describe_inputs(summary, 3570, IMPRESSION_LAYOUT, IMPRESSION_FIELDS, config)
    return replace(inputs, join=describe_fortnight_join(summary.row_count))


JOBS = {
    "calder": (describe_calder, {"model": {"parameter_count": 50_000_000}}),
    "fortnight": (
        describe_fortnight,
        {
            "model": {"type": "deepfm", "parameter_count": 10**9},
            "limits": {"deadline_seconds": 900},
        },
    ),
}


def resolve_full_size_job(name, environment, overrides=None, scale=1.0):
    """Return the planned job and the profile of its input. `overrides` are like `--set`."""
    describe_job_inputs, tables = JOBS[name]
    job = load_job({"data": {"train": "logs"}, **tables}, overrides=overrides)
    return resolve_job(job, describe_job_inputs(scale), None, environment)
