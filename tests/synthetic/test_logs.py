import errno
import gzip
import re
import subprocess
import sys
import tomllib
from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.errors import InvalidJobError, ScatterfitError
from scatterfit.synthetic import logs
from scatterfit.synthetic.logs import (
    Workload,
    compute_true_probabilities,
    generate_logs,
    generate_text,
)

ROW_COUNT = 40_000
USER_COLUMN = 14
CAMPAIGN_COLUMN = 15
USER_ATTRIBUTE_COLUMN = 20
AD_COLUMN = 24


@st.composite
def workloads(draw):
    field_count = draw(st.integers(5, 40))
    numeric_field_count = draw(st.integers(0, field_count))
    return Workload(
        seed=draw(st.integers(0, 2**32 - 1)),
        numeric_field_count=numeric_field_count,
        categorical_field_count=field_count - numeric_field_count,
        click_rate=draw(st.floats(0.001, 0.25)),
        skew=draw(st.sampled_from([0, 1, 1.05, 2]) | st.floats(0, 2)),
        correlation=draw(st.floats(0, 1)),
        drift=draw(st.floats(0, 1)),
        row_order=draw(st.sampled_from(["time", "campaign"])),
    )


def generate_columns(workload, is_holdout=False):
    text = bytes(generate_text(workload, 0, ROW_COUNT, ROW_COUNT, is_holdout)).decode()
    return list(zip(*(line.split("\t") for line in text.splitlines()), strict=True))


def read_parts(directory, decode=bytes):
    return b"".join(decode(path.read_bytes()) for path in sorted(directory.iterdir()))


@settings(max_examples=25, deadline=None, derandomize=True)
@given(workloads(), st.integers(0, 9000), st.booleans())
def test_rows_are_well_formed_and_independent_of_the_range(workload, split_row, is_holdout):
    text = bytes(generate_text(workload, 0, 9000, 9000, is_holdout))
    head = generate_text(workload, 0, split_row, 9000, is_holdout)
    tail = generate_text(workload, split_row, 9000 - split_row, 9000, is_holdout)
    assert bytes(head) + bytes(tail) == text
    counts = workload.numeric_field_count, workload.categorical_field_count
    row_pattern = rb"[01](\t(-?\d+)?){%d}(\t([0-9a-f]{8})?){%d}\n" % counts
    lines = text.splitlines(keepends=True)
    assert len(lines) == 9000
    assert all(re.fullmatch(row_pattern, line) for line in lines)


@settings(max_examples=20, deadline=None, derandomize=True)
@given(workloads())
def test_click_rate_is_achieved(workload):
    probabilities = compute_true_probabilities(workload, 0, 400_000, 400_000)
    assert probabilities.mean() == pytest.approx(workload.click_rate, rel=0.03)


def test_labels_follow_the_true_probabilities():
    workload = Workload(click_rate=0.25)
    labels = np.array(generate_columns(workload)[0], int)
    probabilities = compute_true_probabilities(workload, 0, ROW_COUNT, ROW_COUNT)
    assert probabilities.std() > 0.1
    for rows in np.array_split(np.argsort(probabilities), 10):
        assert labels[rows].mean() == pytest.approx(probabilities[rows].mean(), abs=0.025)


def test_true_probability_is_a_function_of_the_visible_fields():
    workload = Workload(numeric_field_count=2, categorical_field_count=3, skew=2)
    rows = list(zip(*generate_columns(workload)[1:], strict=True))
    probabilities = compute_true_probabilities(workload, 0, ROW_COUNT, ROW_COUNT)
    assert len(set(zip(rows, probabilities, strict=True))) == len(set(rows)) < 0.9 * ROW_COUNT


def test_default_rows_resemble_criteo():
    columns = generate_columns(Workload())
    assert len(columns) == 40
    assert 230 < len(generate_text(Workload(), 0, ROW_COUNT, ROW_COUNT)) / ROW_COUNT < 255
    assert max(column.count("") for column in columns) / ROW_COUNT == pytest.approx(0.79, abs=0.01)
    assert "-1" in columns[2]
    assert len(set(columns[USER_COLUMN])) > ROW_COUNT / 3


@pytest.mark.parametrize(("skew", "expected"), [(0, 0), (1.1, 0.103), (2, 0.5)])
def test_skew_sets_the_frequency_of_the_most_common_value(skew, expected):
    campaigns = generate_columns(Workload(skew=skew))[CAMPAIGN_COLUMN]
    assert max(Counter(campaigns).values()) / ROW_COUNT == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("correlation", [0, 1])
def test_correlation_makes_fields_attributes_of_the_user(correlation):
    columns = generate_columns(Workload(correlation=correlation))
    pairs = zip(columns[USER_COLUMN], columns[USER_ATTRIBUTE_COLUMN], strict=True)
    value_counts = Counter(user for user, _ in set(pairs) if user)
    assert (max(value_counts.values()) == 1) == (correlation == 1)


def test_campaign_order_keeps_each_campaign_contiguous():
    campaigns = np.array(generate_columns(Workload(row_order="campaign"))[CAMPAIGN_COLUMN])
    assert np.count_nonzero(campaigns[1:] != campaigns[:-1]) + 1 == len(set(campaigns))


@pytest.mark.parametrize("drift", [0, 1])
def test_drift_replaces_the_ads_before_the_holdout(drift):
    workload = Workload(drift=drift)
    first_ads = generate_columns(workload)[AD_COLUMN][:1000]
    holdout_ads = set(generate_columns(workload, is_holdout=True)[AD_COLUMN])
    assert (np.mean([ad in holdout_ads for ad in first_ads]) < 0.1) == (drift == 1)


def test_drift_changes_the_true_model_over_time():
    stationary, drifting = (
        np.log(compute_true_probabilities(Workload(drift=drift), 0, ROW_COUNT, ROW_COUNT))
        for drift in (0, 1)
    )
    assert np.corrcoef(stationary[:1000], drifting[:1000])[0, 1] > 0.95
    assert np.corrcoef(stationary[-1000:], drifting[-1000:])[0, 1] < 0.7


def test_holdout_and_other_seeds_have_new_rows():
    texts = [
        generate_text(Workload(seed=seed), 0, 1000, 1000, is_holdout)
        for seed, is_holdout in [(0, False), (0, True), (1, False)]
    ]
    assert len(set(b"".join(texts).splitlines())) == 3000


@pytest.mark.parametrize(("file_count", "compress"), [(1, False), (1, True), (7, False)])
def test_files_hold_the_rows_in_order(tmp_path, file_count, compress):
    job = generate_logs(tmp_path / "logs", 170_001, file_count=file_count, compress=compress)
    data = tomllib.loads(job.read_text())["data"]
    train = job.parent / data["train"]
    holdout = job.parent / data["holdout"]
    decode = gzip.decompress if compress else bytes
    assert len(list(train.iterdir())) == file_count
    assert read_parts(train, decode) == bytes(generate_text(Workload(), 0, 170_001, 170_001))
    assert read_parts(holdout, decode) == bytes(generate_text(Workload(), 0, 17_000, 17_000, True))


@pytest.mark.parametrize("name", ["train", "holdout", "job.toml"])
def test_existing_files_are_not_modified(tmp_path, name):
    (tmp_path / name).write_text("original")
    with pytest.raises(InvalidJobError, match=f"{name} already exists"):
        generate_logs(tmp_path, 10)
    assert read_parts(tmp_path) == b"original"


def test_failure_removes_the_partial_output(tmp_path, monkeypatch):
    def raise_disk_full(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(logs, "generate_text", raise_disk_full)
    with pytest.raises(ScatterfitError, match="No space left"):
        generate_logs(tmp_path, 100, file_count=5)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("seed", -1),
        ("numeric_field_count", 15),
        ("click_rate", 0.3),
        ("skew", float("nan")),
        ("correlation", 2),
        ("drift", -0.1),
        ("row_order", "user"),
    ],
)
def test_invalid_workload_names_the_parameter(name, value):
    with pytest.raises(InvalidJobError, match=name):
        Workload(**{name: value})


@pytest.mark.parametrize(
    ("name", "value"), [("row_count", 0), ("holdout_row_count", 0), ("file_count", 11)]
)
def test_invalid_count_names_the_parameter(tmp_path, name, value):
    with pytest.raises(InvalidJobError, match=name):
        generate_logs(tmp_path, **{"row_count": 10, name: value})
    assert not list(tmp_path.iterdir())


def test_range_past_the_total_row_count_is_rejected():
    with pytest.raises(InvalidJobError, match="row_count must be between 0 and 5"):
        generate_text(Workload(), 5, 6, 10)


def test_workload_does_not_import_numba():
    code = "import sys, scatterfit.synthetic.workload; print('numba' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "False\n"
