"""A column that the job does not read can reveal copies of rows with frequent features."""

import numpy as np
import pytest

import scatterfit
from scatterfit.errors import InvalidInputError
from tests.models.test_default_quality import NAMES, generate_rows

REFUSAL = 'set data.row_id = "request"'


def generate_logs(row_count, copy_counts=1, is_shuffled=True):
    rows = generate_rows(row_count, 10, 0, 0.06)
    random = np.random.default_rng(1)
    rows = rows.assign(
        event=rows["label"].map({True: "click", False: "view"}),
        price=rows["label"] * random.random(row_count),
        session=rows.index // 3,
        visitor=rows[NAMES].dot([1, 10, 100]) * 3 + random.integers(0, 3, row_count),
        request=rows.index,
    )
    indices = rows.index.repeat(copy_counts)
    rows = rows.iloc[random.permutation(indices) if is_shuffled else indices]
    return rows.assign(offset=range(len(rows)))


def draw_copy_counts(row_count):
    return np.random.default_rng(2).integers(1, 9, row_count)


def plan_job(train, tune=True, **data):
    data = {"train": train, "categorical": NAMES} | data
    return scatterfit.plan({"data": data, "training": {"tune": tune}})


@pytest.mark.parametrize("is_shuffled", [False, True])
@pytest.mark.parametrize("input_format", ["csv", "json", "parquet"])
def test_unevenly_many_copies_are_refused(input_format, is_shuffled):
    rows = generate_logs(5000, draw_copy_counts(5000), is_shuffled)
    options = {"orient": "records", "lines": True} if input_format == "json" else {}
    getattr(rows, f"to_{input_format}")("train", index=False, **options)
    with pytest.raises(InvalidInputError, match=REFUSAL):
        plan_job("train")
    with pytest.raises(InvalidInputError, match=REFUSAL):
        plan_job("train", tune=False, holdout_fraction=0.1, crosses=[NAMES[:2]])
    assert plan_job("train", tune=False).row_count == len(rows)
    assert plan_job("train", row_id="request").row_count == 5000


@pytest.mark.parametrize("copied_share", [0, 0.02])
def test_independent_rows_with_few_copies_are_accepted(copied_share):
    rows = generate_logs(15_000, 1 + (np.random.default_rng(2).random(15_000) < copied_share))
    rows.to_parquet("train")
    assert plan_job("train").row_count == len(rows)


@pytest.mark.parametrize("has_copies", [False, True])
def test_sample_of_a_large_input_reveals_scattered_copies(has_copies, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    is_copied = np.random.default_rng(2).random(600_000) < (0.5 if has_copies else 0.03)
    generate_logs(600_000, 1 + is_copied).to_parquet("train", row_group_size=20_000)
    if has_copies:
        with pytest.raises(InvalidInputError, match=REFUSAL):
            plan_job("train", tune=False, holdout_fraction=0.1)
    else:
        assert plan_job("train", tune=False, holdout_fraction=0.1).row_count > 500_000


@pytest.mark.parametrize("derived", [{}, {"weight": "2 * share"}])
def test_weight_of_soft_labels_is_no_row_id(derived):
    rows = generate_rows(10_000, 10, 0, 0.06)
    rates = np.random.default_rng(1).uniform(0.05, 0.4, 1000)[rows[NAMES].dot([1, 10, 100])]
    rows = rows.iloc[rows.index.repeat(2)].assign(label=[1, 0] * len(rows))
    rows.assign(share=np.stack([rates, 1 - rates], 1).ravel()).to_parquet("train", index=False)
    weight = next(iter(derived), "share")
    plan = plan_job("train", weight=weight, weight_kind="importance", derived=derived)
    assert plan.row_count == 20_000
