"""`deploy --print-template` refuses the jobs that `deploy` refuses."""

import json

from tests.jobs import run_command
from tests.platforms.aws.test_template import IMAGE


def test_template_is_printed_only_if_its_stack_can_run_the_job(tmp_path):
    job = '[data]\ntrain = "s3://ads/logs/{date}/"\n[schedule]\ntime = "02:00"\n'
    (tmp_path / "job.toml").write_text(job)
    command = ["deploy", "--print-template", "--image", IMAGE, "--job", "job.toml"]
    process = run_command(tmp_path, *command, exit_status=2)
    assert "s3://ads/logs/" in process.stderr and not process.stdout
    process = run_command(tmp_path, *command, "--logs", "s3://ads/logs/")
    assert "Resources" in json.loads(process.stdout)
    assert "scatterfit schedule" in process.stderr
