"""Other users cannot read what an emulator stores."""

from scatterfit.emulator.launcher import open_local_emulator
from tests.released.sample_store import EMULATOR


def test_objects_and_logs_are_private_in_an_existing_directory(tmp_path):
    directory = tmp_path / "emulator"
    for path in (directory, directory / "store", directory / "functions"):
        path.mkdir()
        path.chmod(0o755)
    with open_local_emulator(directory, EMULATOR):
        pass
    modes = [(directory / name).stat().st_mode & 0o777 for name in ("store", "functions")]
    assert modes == [0o700, 0o700]
