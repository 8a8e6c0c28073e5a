"""Expressions and `data.holdout_fraction` on workers, with a registry."""

import json
import re

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import csv

import scatterfit
from scatterfit.config.emulator import EmulatorConfig
from scatterfit.emulator.launcher import open_local_emulator
from tests.jobs import INSTANT_EMULATOR


@pytest.mark.parametrize("has_same_features", [False, True])
def test_gate_compares_on_the_held_out_rows_that_the_filter_keeps(tmp_path, has_same_features):
    random = np.random.default_rng(0)
    strong, weak, source = random.integers(0, 4, (3, 20_000))
    clicks = 2 * (random.random(20_000) < 1 / (1 + np.exp(3.5 - 0.9 * strong - 0.6 * weak)))
    table = pa.table({"clicks": clicks, "strong": strong, "weak": weak, "source": source})
    csv.write_csv(table, tmp_path / "logs.csv")
    data = {
        "train": tmp_path / "logs.csv",
        "holdout_fraction": 0.25,
        "filter": "source > 0",
        "segments": ["source"],
        "derived": {"label": "clicks > 0", "doubled": "2 * strong"},
    }
    job = {"model": {"parameter_count": 40_000}, "training": {"shard_count": 2, "round_count": 2}}
    results = []
    with open_local_emulator(tmp_path / "store", EmulatorConfig(**INSTANT_EMULATOR)) as platform:
        for is_candidate in (False, True):
            job["data"] = data | {"categorical": ["doubled", "weak"]}
            if is_candidate and has_same_features:
                job["training"] |= {"linear_learning_rate": 1e-4, "factor_learning_rate": 1e-4}
            elif is_candidate:
                job["data"]["categorical"] = ["weak"]
            nightly_job = job | {"registry": {"warm_start": False}}
            results.append(scatterfit.train(nightly_job, platform=platform))
    incumbent, candidate = results
    assert {segment.value for segment in incumbent.segment_metrics} >= {"1", "2", "3"}
    assert incumbent.promotion.is_promoted
    ratio = candidate.metrics.log_loss / incumbent.metrics.log_loss
    failure = "; ".join(candidate.promotion.failures)
    gate_ratio = float(re.search(r"log loss relative to the incumbent is ([\d.]+),", failure)[1])
    # With other features, the two runs hold out different rows, and the gate uses the common ones.
    assert gate_ratio == pytest.approx(ratio, abs=5e-5 if has_same_features else 0.07)
    reference = scatterfit.train_reference(job)
    assert (reference.model_digest, reference.metrics) == (
        candidate.model_digest,
        candidate.metrics,
    )


def test_filtered_rows_are_counted_once(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    indices = np.arange(4000)
    csv.write_csv(pa.table({"label": indices % 2, "index": indices}), tmp_path / "logs.csv")
    data = {"categorical": ["index"], "filter": "index % 5 > 1", "holdout_fraction": 0.25}
    job = {
        "data": {"train": tmp_path / "logs.csv", **data},
        "model": {"parameter_count": 40_000},
        "training": {"shard_count": 2, "round_count": 4, "epoch_count": 2},
        "emulator": INSTANT_EMULATOR,
    }
    for train in (scatterfit.train, scatterfit.train_reference):
        assert json.loads(train(job).encode_json())["filtered_row_count"] == 1600
