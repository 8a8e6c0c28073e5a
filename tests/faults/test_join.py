"""The label join on real workers."""

import pytest

import scatterfit
from scatterfit.cli.display import format_result
from simulation.streams import StreamSettings, create_data_table, generate_streams
from tests.preparation.join.joining import LABEL_NAMES, join_in_duckdb, write_streams


@pytest.mark.parametrize(("rate", "frequent_id_count"), [(1.0, 0), (0.4, 2)])
@pytest.mark.parametrize(("worker_count", "faults"), [(1, "none"), (3, "chaos")])
def test_any_fleet_gives_the_reference_digest_and_the_counts_of_duckdb(
    worker_count, faults, rate, frequent_id_count, monkeypatch
):
    monkeypatch.setattr("scatterfit.planner.join.MIN_TASK_SIZE", 1000)
    monkeypatch.setattr("scatterfit.preparation.join.spec.SMALL_TASK_SIZE", 150_000)
    monkeypatch.setattr("scatterfit.data.sampling.sampler.SMALL_INPUT_SIZE", 0)
    monkeypatch.setattr("scatterfit.service.submission.joining.MAX_LOCAL_SIZE", 0)
    settings = StreamSettings(worker_count, 20_000, "uuid", frequent_id_count=frequent_id_count)
    write_streams(settings)
    data = create_data_table("", LABEL_NAMES) | {"conditional_labels": {"converted": "clicked"}}
    job = {
        "data": data,
        "model": {"type": "deepfm", "parameter_count": 20_000},
        "training": {"shard_count": 3, "round_count": 4, "negative_sampling_rate": rate},
        "workers": {"count": worker_count},
        "emulator": {"faults": faults},
    }
    result = scatterfit.train(job)
    expected = scatterfit.train_reference(job)
    assert (result.model_digest, result.labels) == (expected.model_digest, expected.labels)
    database = join_in_duckdb(generate_streams(settings), conversion_condition="clicked")
    assert result.trained_row_count == expected.trained_row_count
    assert (result.trained_row_count < 0.9 * result.row_count) == (rate < 1)
    assert result.row_count == len(database.sql("FROM joined"))
    assert result.duplicate_row_count == settings.row_count - result.row_count
    assert result.frequent_row_ids == expected.frequent_row_ids
    if frequent_id_count:
        (frequent_id,) = result.frequent_row_ids
        query = "SELECT count(id) FROM records GROUP BY id ORDER BY 1 DESC LIMIT 1"
        assert [(frequent_id.record_count,)] == database.sql(query).fetchall()
        assert f"have the data.row_id {frequent_id.text!r}" in format_result(result)
    for name, label in result.labels.items():
        assert label.positive_count == len(database.sql(f"FROM joined WHERE {name}"))
        unmatched_events = database.sql(f"FROM {name}_events WHERE NOT is_matched")
        assert label.unmatched_event_count == len(unmatched_events)
