import numpy as np
import pytest

from scatterfit.config.job import load_job_template
from scatterfit.core.rows import InputSummary, RowBatch, RowOptions
from scatterfit.data.dataset import Dataset
from scatterfit.data.sampling.summary import measure_skew
from scatterfit.errors import InvalidJobError
from scatterfit.service.submission.table_size import add_table_size

SAMPLE_ROW_COUNT = 50_000


def choose_size(id_count, row_count, exponent=3, **tables):
    """Return the parameter count for one field of `id_count` ids, skewed by `exponent`."""
    fractions = np.random.default_rng(0).random((SAMPLE_ROW_COUNT, 1)) ** exponent
    hashes = (id_count * fractions).astype(np.uint32)
    skew = measure_skew(RowBatch(np.zeros(SAMPLE_ROW_COUNT, np.float32), hashes))
    job = load_job_template({"data": {"train": "logs.tsv"}, **tables})
    summary = InputSummary(1, 0, row_count, 0.03)
    train = Dataset(
        files=(),
        config=job.data,
        options=RowOptions(),
        summary=summary,
        is_exact=False,
        is_resident=False,
        skew=skew,
    )
    return add_table_size(job, train).model.parameter_count


@pytest.mark.parametrize(("model_type", "width"), [("fm", 8), ("deepfm", 8), ("linear", 1)])
def test_table_follows_the_repeating_ids(model_type, width):
    count = choose_size(10**8, 5 * 10**9, model={"type": model_type})
    assert 10**8 / 3 < count / width <= 1.25 * 10**8


@pytest.mark.parametrize(
    ("id_count", "row_count", "exponent"),
    [(10**6, 5 * 10**9, 3), (2**32, 5 * 10**9, 1), (10**8, 10**8, 3)],
    ids=["few ids", "unique ids", "few rows"],
)
def test_other_inputs_keep_the_default_of_their_type(id_count, row_count, exponent):
    assert choose_size(id_count, row_count, exponent) is None


def test_settings_of_the_job_limit_the_growth():
    assert choose_size(10**9, 10**11) == 10**9
    assert choose_size(10**9, 10**11, model={"parameter_count": 800}) == 800
    assert choose_size(10**9, 10**11, training={"shard_count": 8}) == 250_000_000
    assert choose_size(10**9, 10**11, training={"shard_count": 1}) == 50_000_000


def test_size_beyond_the_maximum_is_refused_without_reading_the_input():
    with pytest.raises(InvalidJobError, match="largest supported model has 10000000000"):
        load_job_template({"data": {"train": "absent"}, "model": {"parameter_count": 10**10 + 1}})
