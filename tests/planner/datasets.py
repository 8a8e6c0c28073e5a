"""Descriptions of inputs of any size, without their files."""

from msgspec.structs import replace

from scatterfit.config.data import DataConfig
from scatterfit.config.job import load_job
from scatterfit.core.input_files import InputFile
from scatterfit.core.rows import InputSummary, RowOptions
from scatterfit.data.dataset import Dataset
from scatterfit.data.formats.interface import Layout
from scatterfit.planner.choice import choose_workers
from scatterfit.planner.environment import Environment
from scatterfit.planner.inputs import profile_inputs
from scatterfit.planner.plans import create_plan
from scatterfit.protocol.inputs import Inputs
from scatterfit.service.submission.defaults import resolve_computation

ROW_SIZE = 243
CALDER_ROW_COUNT = 1_650_000_000
CALDER_MODEL = {"parameter_count": 50_000_000}
NOMINAL = Environment()


def describe_logs(row_count, file_count=100, is_compressed=False):
    expansion = 3 if is_compressed else 1
    size = max(1, row_count * ROW_SIZE // file_count // expansion)
    return Dataset(
        files=tuple(InputFile(f"day_{index}", size) for index in range(file_count)),
        config=DataConfig(train=()),
        options=RowOptions(),
        summary=InputSummary(39, 13, row_count, 0.034),
        is_exact=False,
        layout=Layout(
            row_size=ROW_SIZE / expansion,
            unit_size=size if is_compressed else 0,
            expansion=expansion,
            is_streamed=True,
        ),
    )


def describe_parquet(row_count, row_group_size):
    """Return files of a million rows and 80 MB."""
    logs = describe_logs(row_count, row_count // 10**6, is_compressed=True)
    row_size = ROW_SIZE // 3
    layout = Layout(format="parquet", row_size=row_size, unit_size=row_size * row_group_size)
    return replace(logs, layout=layout)


def plan_logs(dataset, environment=NOMINAL, join=None, **tables):
    job = resolve_computation(load_job({"data": {"train": "logs"}, **tables}), dataset, join)
    inputs = profile_inputs(Inputs(dataset, None, join=join))
    return create_plan(choose_workers(job, inputs, environment), inputs, environment)
