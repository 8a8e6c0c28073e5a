import pytest

import scatterfit


@pytest.mark.parametrize("fraction", [1e-45, 1e-9])
def test_pilot_round_without_a_row_is_left_out(fraction, tmp_path):
    path = tmp_path / "logs.csv"
    path.write_text("label,a\n" + "".join(f"{index % 2},{index % 7}\n" for index in range(3000)))

    def compute_digest(pilot_fraction):
        training = {"pilot_fraction": pilot_fraction, "shard_count": 4, "tune": False}
        job = {"data": {"train": path, "categorical": ["a"]}, "training": training}
        return scatterfit.train_reference(job).model_digest

    assert compute_digest(fraction) == compute_digest(0.0)
