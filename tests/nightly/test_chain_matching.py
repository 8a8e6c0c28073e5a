"""Which files of a night have rows that an earlier run has read."""

import datetime
from pathlib import Path
from random import Random

import pytest

from scatterfit.config.data import DataConfig
from scatterfit.config.job import Job
from scatterfit.core.input_files import InputFile
from scatterfit.data.order.intervals import ALL_TIMES
from scatterfit.data.order.path_times import assign_path_times
from scatterfit.nightly.chain import Chain, Reading, TrainedRows, describe_file
from scatterfit.nightly.chain_matching import ChainMatcher

UNKNOWN = "unknown"


def match_shares(old_files, files, old_patterns=("s3://logs",), patterns=None, date=None):
    job = Job(data=DataConfig(train=tuple(old_patterns)), date=date)
    rows = [TrainedRows(ALL_TIMES, (0,))]
    entries = tuple(describe_file(job, file, rows) for file in assign_path_times(old_files))
    config = DataConfig(train=tuple(patterns or old_patterns))
    matcher = ChainMatcher(
        Chain((Reading("label"),), entries), config, config.train, assign_path_times(files)
    )
    return {
        index: match.share if match.is_certain else UNKNOWN
        for index, match in matcher.matches.items()
    }


def create_objects(keys, size):
    return [InputFile(f"s3://logs/{key}", size, "logs", etag=f"{key}{size}") for key in keys]


@pytest.mark.parametrize(
    ("base_directory", "directory", "etag", "expected"),
    [("/logs", "/jobs/../logs", "original", 1), ("s3://logs", "s3://logs", "restored", UNKNOWN)],
)
def test_range_shares_a_file_under_another_spelling_or_etag(
    base_directory, directory, etag, expected
):
    base_files = [InputFile(f"{base_directory}/{day}", 9, etag=f"original{day}") for day in (1, 2)]
    files = [InputFile(f"{directory}/{day}", 9, etag=f"{etag}{day}") for day in (2, 3)]
    assert match_shares(base_files, files, patterns=[file.name for file in files]) == {0: expected}


def test_local_file_without_a_recorded_digest_is_known_by_its_path_and_size():
    old_files = [
        InputFile(f"logs/{name}", 3, "copies", etag=name) for name in ("a", "b", "removed")
    ]
    Path("logs").mkdir()
    Path("logs/a").write_text("old")
    Path("logs/b").write_text("longer")
    files = [InputFile("logs/a", 3), InputFile("logs/b", 6)]
    assert match_shares(old_files, files, ["logs"]) == {0: 1, 1: UNKNOWN}


def test_object_in_another_bucket_is_known_by_its_etag():
    files = [InputFile(f"s3://restored/{key}", 9, "restored", etag=f"{key}9") for key in "bc"]
    assert match_shares(create_objects("ab", 9), files, patterns=["s3://restored"]) == {0: 1}


@pytest.mark.parametrize("layout", ["dt=2026-03-{:02}/", "2026/03/{:02}", "y=2026/m=3/d={}/*"])
def test_rewritten_days_of_any_two_ranges_match(layout):
    def describe_range(days, size):
        directories = [layout.format(day).rstrip("/*") for day in days]
        files = create_objects([f"{name}/part-{size}" for name in directories] + ["fixed"], size)
        return files, [f"s3://logs/{layout.format(day)}" for day in days] + ["s3://logs/fixed"]

    random = Random(0)
    for _ in range(100):
        old_days, days = (range(end - random.randrange(8), end + 1) for end in (10, 12))
        old_files, old_patterns = describe_range(old_days, 9)
        files, patterns = describe_range(days, 8)
        expected = {index: 1 for index, day in enumerate(days) if day in old_days}
        expected[len(days)] = UNKNOWN
        assert match_shares(old_files, files, old_patterns, patterns) == expected


@pytest.mark.parametrize(
    ("old_keys", "keys"),
    [
        (["latest"], ["latest"]),
        (["2026-03-02/latest"], ["2026-03-02/latest"]),
        (["2026-03-01/pm", "2026-03-02/am"], ["2026-03-02/pm", "2026-03-03/am"]),
    ],
)
def test_reused_path_without_a_complete_day_may_have_new_rows(old_keys, keys):
    files = create_objects(old_keys, 9), create_objects(keys, 8)
    assert match_shares(*files, date=datetime.date(2026, 3, 2)) == {0: UNKNOWN}


def test_other_selection_from_the_same_days_is_no_rewrite():
    files = [create_objects([f"2026-03-0{day}/{name}" for day in (1, 2)], 9) for name in "ab"]
    assert match_shares(*files, ["s3://logs/*/a"], ["s3://logs/*/b"]) == {}


@pytest.mark.parametrize("pattern", ["/t", "/t/metadata/4.metadata.json", "iceberg://catalog/t"])
def test_file_of_a_table_is_new_unless_a_trained_one_is_gone(pattern):
    old_file, file = (InputFile(f"/t/data/{key}", 9, table_key="t", etag=key) for key in "ab")
    assert match_shares([old_file], [old_file, file], [pattern]) == {0: 1}
    assert match_shares([old_file], [file], [pattern]) == {0: UNKNOWN}


def test_identical_files_share_one_description_of_their_rows():
    files = [InputFile(f"s3://logs/{index}", 9, "logs", etag="same") for index in range(8000)]
    job = Job(data=DataConfig(train="s3://logs"))
    entries = tuple(describe_file(job, file, [TrainedRows(ALL_TIMES, (0,))]) for file in files)
    matches = ChainMatcher(Chain(files=entries), job.data, job.data.train, files).matches
    assert len(matches) == len(files)
    assert {(id(match.rows), len(match.rows)) for match in matches.values()} == {
        (id(matches[0].rows), 1)
    }


@pytest.mark.parametrize("prefix", ["12ab", "xxh3" + "e" * 16])
@pytest.mark.parametrize(("modified_time", "expected"), [(1, {0: 1}), (2, {0: UNKNOWN})])
def test_object_of_a_copied_emulator_is_known_by_its_version(prefix, modified_time, expected):
    old_file = InputFile("s3://logs/a", 9, "logs", etag=f'"{prefix}{1:016x}-9"')
    file = InputFile("s3://logs/a", 9, "logs", etag=f'"34cd{modified_time:016x}-9"')
    assert match_shares([old_file], [file]) == expected
