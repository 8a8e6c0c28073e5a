import pytest

from scatterfit.data.files.listing import list_local_files
from scatterfit.data.files.local import LocalStorage
from scatterfit.errors import InvalidInputError


def test_part_is_written_once(tmp_path):
    storage = LocalStorage()
    storage.write_part("name", b"first")
    storage.write_part("name", b"second")
    assert storage.read_part("name", 1, 4) == b"irs"


def test_file_that_changed_size_is_rejected(tmp_path):
    (tmp_path / "day_0").write_bytes(b"abcd")
    (file,) = list_local_files(str(tmp_path))
    storage = LocalStorage()
    assert storage.read_file(file, 1, 3) == b"bc"
    (tmp_path / "day_0").write_bytes(b"abcde")
    with pytest.raises(InvalidInputError, match="day_0: the file changed"):
        storage.read_file(file, 1, 3)
