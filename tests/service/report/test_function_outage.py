"""A report needs only the store."""

from pathlib import Path

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import EmulatorError
from tests.released.sample_store import EMULATOR, create_job


def test_report_is_written_while_the_function_emulator_is_down(tmp_path, monkeypatch):
    def refuse_connection(*arguments):
        raise EmulatorError("connection refused")

    with open_local_emulator(tmp_path / "emulator", EMULATOR) as platform:
        result = scatterfit.train(create_job(tmp_path, 1, registry=None), platform=platform)
        monkeypatch.setattr("scatterfit.platforms.local.platform.get_run_usage", refuse_connection)
        scatterfit.write_report(result.run_id, "report.html", platform=platform)
    assert result.run_id in Path("report.html").read_text()
