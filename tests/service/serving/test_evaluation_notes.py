"""What training and `evaluate` say about metrics that would otherwise mislead."""

import numpy as np
import pytest

import scatterfit
from tests.service.serving.logs import DATA, export_model, generate_rows


def list_notes(caplog, text):
    return [message for message in caplog.messages if text in message]


def test_training_rows_get_a_note_unlike_new_rows_with_equal_features(caplog):
    model = export_model("model")
    scatterfit.evaluate(model, generate_rows(100_000, seed=1))
    assert not list_notes(caplog, "overstate")
    generate_rows(4000)[2000:].to_csv("half.csv", index=False)
    scatterfit.evaluate(model, "half.csv")
    (note,) = list_notes(caplog, "overstate")
    assert 40 <= int(note.partition("about ")[2].partition("%")[0]) <= 60


def test_new_positive_rows_get_no_note(caplog):
    rows = generate_rows(100_000, seed=1)
    scatterfit.evaluate(export_model("model"), rows[rows.label == 1])
    assert not list_notes(caplog, "overstate")


def test_new_rows_get_no_note_if_their_features_decide_the_label(caplog):
    train, rows = (generate_rows(20_000, seed) for seed in (0, 1))
    for frame in (train, rows):
        frame["label"] = (frame.price < 25).astype(int)
    scatterfit.evaluate(export_model("model", {"train": train}), rows)
    assert not list_notes(caplog, "overstate")


@pytest.mark.parametrize("is_weighted", [False, True])
def test_downsampled_logs_get_a_note_unless_they_have_weights(caplog, is_weighted):
    rows, holdout = (generate_rows(20_000, seed).assign(weight=1) for seed in (0, 1))
    rows = rows[(rows.label == 1) | (rows.index % 20 == 0)]
    rows = rows.assign(weight=20 - 19 * rows.label)
    data = DATA | {"train": rows, "holdout": holdout, "weight": "weight" if is_weighted else None}
    scatterfit.train_reference({"data": data, "training": {"tune": False}})
    assert len(list_notes(caplog, "set data.weight")) == (not is_weighted)


@pytest.mark.parametrize("has_boundaries", [False, True])
def test_numeric_feature_with_many_values_has_ranges(has_boundaries):
    def create_rows(seed):
        random = np.random.default_rng(seed)
        prices = random.uniform(50, 52, 8000) if has_boundaries else random.lognormal(0, 3, 8000)
        prices[::10] = np.nan
        return generate_rows(8000, seed).assign(price=prices)

    holdout = create_rows(1)
    data = {"numeric": ["ad", "price"], "segments": ["price", "ad"], "holdout": holdout}
    job = {"data": data | {"train": create_rows(0)}, "training": {"tune": False}}
    trained = scatterfit.train_reference(job, "model")
    model = scatterfit.load_model("model")
    assert bool(model.description.data.features.fields[1].boundaries) == has_boundaries
    for result in (trained, scatterfit.evaluate(model, holdout)):
        counts = {s.value: s.row_count for s in result.segment_metrics if s.column == "price"}
        assert counts.pop(None) == 800 and len(counts) == 10
        for name, count in counts.items():
            start, end = map(float, name.split(" to "))
            assert count == pytest.approx(holdout.price.between(start, end).sum(), abs=1)
            assert 400 < count < 1000
        assert "1" in [s.value for s in result.segment_metrics if s.column == "ad"]
