import errno
import os
from pathlib import Path

import pytest

from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.patterns import get_listing_prefix, select_keys
from scatterfit.errors import InvalidInputError

DAYS = ["logs/day_2.gz", "logs/day_10.gz"]
NESTED = ["logs/_hour=1/part", "logs/old/day_1.gz"]
HIDDEN = ["logs/_SUCCESS", "logs/.day_2.gz.crc", "logs/_temporary/day_3.gz", "logs/old/.hidden"]
KEYS = [*DAYS, *NESTED, *HIDDEN, "logs2/day_1.gz", "a[1]/b"]


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        ("logs", [NESTED[0], *DAYS, NESTED[1]]),
        ("logs/", [NESTED[0], *DAYS, NESTED[1]]),
        ("logs/*", [NESTED[0], *DAYS, NESTED[1]]),
        ("logs/**", [NESTED[0], *DAYS, NESTED[1]]),
        ("logs/day_*.gz", DAYS),
        ("logs/day_?.gz", DAYS[:1]),
        ("logs/**/day_*.gz", [*DAYS, NESTED[1]]),
        ("*/day_[0-2].gz", [DAYS[0], "logs2/day_1.gz"]),
        ("logs/o*", NESTED[1:]),
        ("logs/day_10.gz", DAYS[1:]),
        ("logs/_temporary", [HIDDEN[2]]),
        ("a[1]/*", ["a[1]/b"]),
    ],
)
def test_disk_and_bucket_select_the_same_files(tmp_path, pattern, expected):
    for key in KEYS:
        (tmp_path / key).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / key).write_text(key)
    files = list_local_files(f"{tmp_path}/{pattern}")
    assert [(file.name, file.size) for file in files] == [
        (str(tmp_path / key), len(key)) for key in expected
    ]
    listed = [key for key in [*KEYS, "logs/"] if key.startswith(get_listing_prefix(pattern))]
    assert select_keys(pattern, listed) == expected


@pytest.mark.parametrize(
    ("pattern", "prefix"), [("", ""), ("a", ""), ("a/b/", "a/b/"), ("a/b*/c", "a/")]
)
def test_listing_prefix(pattern, prefix):
    assert get_listing_prefix(pattern) == prefix


@pytest.mark.parametrize("pattern", ["", "missing", "*.gz", "missing/**"])
def test_no_match_is_rejected(tmp_path, pattern):
    (tmp_path / "_SUCCESS").touch()
    with pytest.raises(InvalidInputError, match="no input file matches"):
        list_local_files(str(tmp_path / pattern))


def test_broken_link_is_rejected(tmp_path):
    (tmp_path / "day_0").touch()
    (tmp_path / "day_1").symlink_to(tmp_path / "missing")
    with pytest.raises(InvalidInputError, match="day_1: No such file"):
        list_local_files(str(tmp_path))


def deny_directory(monkeypatch, directory):
    """Permissions do not apply to root, so the error is injected."""
    directory.mkdir(parents=True, exist_ok=True)
    scan_directory = os.scandir

    def scan_or_deny(path):
        if not isinstance(path, int) and Path(path) == directory:
            raise PermissionError(errno.EACCES, "Permission denied", str(directory))
        return scan_directory(path)

    monkeypatch.setattr(os, "scandir", scan_or_deny)


@pytest.mark.parametrize("pattern", ["", "*/*.parquet", "**/*.parquet"])
@pytest.mark.parametrize("name", ["day_2", "_delta_log", "metadata"])
def test_directory_that_cannot_be_listed_is_an_error(tmp_path, monkeypatch, pattern, name):
    (tmp_path / "data").mkdir()
    (tmp_path / "data/part.parquet").touch()
    deny_directory(monkeypatch, tmp_path / name)
    with pytest.raises(InvalidInputError, match=f"{name}: Permission denied"):
        list_local_files(str(tmp_path / pattern))


def test_unrelated_private_directory_is_ignored(tmp_path, monkeypatch):
    (tmp_path / "day_1").touch()
    deny_directory(monkeypatch, tmp_path / "metadata")
    assert len(list_local_files(str(tmp_path / "day_*"))) == 1


@pytest.mark.parametrize(
    ("complete", "unfinished"),
    [
        (["day.csv"], ["day.csv.part", "next.csv.gz.part", "next.Ab3xY.csv.part"]),
        (["day_0"], ["day_0.part"]),
        (["day.csv"], ["day.csv.1a2B3c4D", "next.csv.gz.0f9E8d7C"]),
        (["day.csv.x7Kq2mZp", "next.csv.1a2B3c4D"], []),
        (["day.csv.69a3f1c0", "day.csv.20260301"], ["next.csv.1a2B3c4D", "last.csv.0f9E8d7C"]),
        pytest.param(
            ["day.csv"],
            ["next.csv.1a2b3c4d"],
            marks=pytest.mark.xfail(strict=True, reason="the suffix may be a complete file's hash"),
        ),
        (["clicks/0.json"], ["+tmp/clicks/1_tmp.json"]),
        (["0.part", "1.part", "day.csv", "day.csv.20260301", "next.json.9f86d081"], []),
        (["clicks.log", "clicks.log.69a3f1c0", "clicks.log.69A3F1C1", "clicks.eu.part"], []),
    ],
)
def test_unfinished_downloads_are_skipped(tmp_path, complete, unfinished):
    for name in complete + unfinished:
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text("a")
    names = {file.name for file in list_local_files(str(tmp_path))}
    assert names == {str(tmp_path / name) for name in complete}
