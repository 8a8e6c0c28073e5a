import numpy as np
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest

import scatterfit
from scatterfit.synthetic.retail_rows import generate_retail_table
from tests.jobs import run_command


def test_files_are_partitioned_by_the_hour_of_their_rows(tmp_path):
    run_command(
        tmp_path, "generate", "logs", "--workload=retail", "--row-count=500", "--day-count=2"
    )
    train, holdout = (pq.read_table(tmp_path / "logs" / role) for role in ("train", "holdout"))
    assert (train.num_rows, holdout.num_rows) == (500, 50)
    assert pc.hour(train["event_time"]).to_pylist() == train["hour"].to_pylist()
    assert pc.strftime(train["event_time"], "%F").to_pylist() == train["dt"].to_pylist()
    assert set(holdout["dt"].to_pylist()) == {"2026-03-04"}
    assert scatterfit.load_job(tmp_path / "logs" / "job.toml").data.weight == "weight"


def test_people_click_with_the_true_probability():
    table = generate_retail_table(scatterfit.RetailWorkload(seed=3), 5, 0, 100_000)
    people = table.filter(pc.invert(table["is_bot"]))
    probabilities = people["true_probability"].to_numpy()
    for rows in np.array_split(np.argsort(probabilities), 4):
        expected = probabilities[rows].sum()
        assert abs(people["clicked"].to_numpy()[rows].sum() - expected) < 4 * expected**0.5
    assert not pc.any(pc.and_not(table["converted"], table["clicked"])).as_py()


def test_downsampling_keeps_every_click_and_the_total_weight():
    full = generate_retail_table(scatterfit.RetailWorkload(), 0, 0, 50_000)
    workload = scatterfit.RetailWorkload(negative_rate=0.1)
    sampled = generate_retail_table(workload, 0, 0, 50_000)
    assert sampled.filter(sampled["clicked"]) == full.filter(full["clicked"])
    assert sampled.num_rows < 10_000
    assert pc.sum(sampled["weight"]).as_py() == pytest.approx(50_000, rel=0.05)
    assert generate_retail_table(workload, 24 * workload.day_count, 0, 1000).num_rows == 1000


@pytest.mark.parametrize("options", [["--workload=retail", "--drift=0.5"], ["--day-count=3"]])
def test_option_of_the_other_workload_is_refused(tmp_path, options):
    process = run_command(tmp_path, "generate", "logs", "--row-count=9", *options, exit_status=2)
    assert f"{options[-1].partition('=')[0]} does not apply" in process.stderr
