import os

import pytest

from scatterfit.data.sources.listing import list_local_files
from scatterfit.data.sources.local import LocalStorage
from scatterfit.errors import InvalidInputError


def test_file_that_changed_size_is_rejected(tmp_path):
    (tmp_path / "day_0").write_bytes(b"abcd")
    (file,) = list_local_files(str(tmp_path))
    storage = LocalStorage()
    assert storage.read_file(file, 1, 3) == b"bc"
    (tmp_path / "day_0").write_bytes(b"abcde")
    with pytest.raises(InvalidInputError, match="day_0: the file changed"):
        storage.read_file(file, 1, 3)


def test_file_that_was_replaced_by_one_of_the_same_size_is_rejected(tmp_path):
    path = tmp_path / "day_0"
    path.write_bytes(b"abcd")
    (file,) = list_local_files(str(path))
    listed_time = path.stat().st_ctime_ns
    while path.stat().st_ctime_ns == listed_time:  # File times have the resolution of a tick.
        (tmp_path / "next").write_bytes(b"dcba")
        (tmp_path / "next").replace(path)
    with pytest.raises(InvalidInputError, match="day_0: the file changed"):
        LocalStorage().read_file(file, 1, 3)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="chmod changes the same times")
def test_overwrite_that_restores_the_modification_time_is_an_error(tmp_path):
    path = tmp_path / "day_0"
    path.write_bytes(b"abcd")
    (file,) = list_local_files(str(path))
    status = path.stat()
    path.write_bytes(b"wxyz")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(InvalidInputError, match="changed"):
        LocalStorage().read_file(file, 1, 3)


def test_file_with_new_permissions_and_links_is_read(tmp_path):
    path = tmp_path / "day_0"
    path.write_bytes(b"abcd")
    (file,) = list_local_files(str(path))
    listed_time = path.stat().st_ctime_ns
    (tmp_path / "backup").hardlink_to(path)
    while path.stat().st_ctime_ns == listed_time:
        path.chmod(0o600)
    assert LocalStorage().read_file(file, 1, 3) == b"bc"
