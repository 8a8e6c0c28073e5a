"""The retail workload trains from its raw files, with every kind of feature, under `chaos`."""

import tomllib

import tomli_w

from tests.faults.checked_run import run_checked_job
from tests.jobs import run_command


def test_downsampled_retail_logs_have_the_reference_digest_under_chaos(tmp_path):
    options = ["--workload=retail", "--row-count=20000", "--day-count=1", "--negative-rate=0.1"]
    run_command(tmp_path, "generate", ".", *options)
    path = tmp_path / "job.toml"
    tables = {
        "model": {"parameter_count": 40_000},
        "training": {"shard_count": 3, "round_count": 4},
        "workers": {"lifetime_seconds": 30},
        "emulator": {"faults": "chaos", "seed": 0},
    }
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | tables))
    run = run_checked_job(path)
    assert run.problems == []
    assert run.usage.fault_counts
