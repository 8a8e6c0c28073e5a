import pyarrow as pa
import pyarrow.parquet as pq

import scatterfit


def test_sampled_input_with_few_kept_rows_is_not_empty(tmp_path, monkeypatch):
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    pq.write_table(pa.table({"label": [0, 1] * 50, "ad_id": range(100)}), tmp_path / "rows")
    data = {"train": str(tmp_path), "categorical": ["ad_id"], "filter": "ad_id < 10"}
    assert scatterfit.train_reference({"data": data}).row_count == 10
