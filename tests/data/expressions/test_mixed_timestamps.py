"""The instant of a text does not depend on the notations of the other rows."""

import pytest

import scatterfit


@pytest.mark.parametrize("text", ["2024-01-02T05+02", "2024-01-02 01-0200", "2024/01/02 05 +02:00"])
def test_hour_with_an_offset_is_read_beside_a_time_without_one(tmp_path, text):
    rows = "1,2024-01-02T03:00:00Z\n0,2024-01-02T05:00:00Z\n"
    (tmp_path / "logs.csv").write_text("label,t\n" + rows * 20)
    data = {"train": tmp_path / "logs.csv", "categorical": ["h"], "derived": {"h": "hour(t)"}}
    scatterfit.train_reference({"data": data, "model": {"parameter_count": 800}}, tmp_path)
    texts = [text, "2024-01-02 03:00:00", "2024-01-02 05:00:00", "2024-01-02"]
    predictions = scatterfit.load_model(tmp_path).predict({"t": texts})
    assert predictions[0] == predictions[1] > predictions[2]
