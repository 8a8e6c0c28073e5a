import gzip
from pathlib import Path

import pytest

import scatterfit
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.errors import InvalidJobError
from tests.jobs import run_command, run_json_command, write_job


def test_plan_needs_no_emulator_and_agrees_with_train(tmp_path):
    job = write_job(tmp_path)
    plan = run_json_command(tmp_path, "plan", job)
    assert not (tmp_path / ".scatterfit").exists()
    result = run_json_command(tmp_path, "train", job)
    assert plan["requests"].keys() == result["requests"].keys()
    assert plan["cost_usd"].keys() == result["cost_usd"].keys()
    assert (plan["round_count"], plan["row_count"]) == (result["version"], result["row_count"])
    assert plan["worker_count"] <= result["invocation_count"]


def test_plan_prints_the_cluster_and_exits_with_2_for_a_refusal(tmp_path):
    process = run_command(
        tmp_path, "plan", write_job(tmp_path, limits={"max_cost_usd": 1e-6}), exit_status=2
    )
    assert "rented cluster" in process.stdout
    assert "limits.max_cost_usd = 0.01" in process.stderr


def test_refused_job_leaves_the_store_empty(tmp_path):
    job = write_job(tmp_path, model={"parameter_count": 10**8}, workers={"memory_mb": 256})
    with open_local_emulator(tmp_path / "emulator") as platform:
        for start_job in (scatterfit.train, scatterfit.submit):
            with pytest.raises(InvalidJobError, match=r"set workers\.memory_mb = \d+"):
                start_job(job, platform=platform)
        assert not scatterfit.list_runs(platform=platform)
    assert not list((tmp_path / "emulator" / "store").rglob("*train-0*"))


def test_sample_reads_compressed_files_and_ignores_malformed_rows(tmp_path):
    job = write_job(tmp_path, data={"max_skipped_row_count": 1})
    plain = scatterfit.plan(job)
    path = tmp_path / "train.tsv"
    path.write_bytes(gzip.compress(path.read_bytes() + b"malformed\n"))
    compressed = scatterfit.plan(job)
    assert (compressed.row_count, compressed.peak_memory_mb) == (3000, plain.peak_memory_mb)


def test_storage_bill_of_a_schedule_matches_what_a_run_leaves(tmp_path):
    tables = {"model": {"parameter_count": 400_000}, "training": {"tune": False}}
    assert scatterfit.plan(write_job(tmp_path, **tables)).storage is None
    job = write_job(tmp_path, schedule={"time": "02:00"}, **tables)
    quote = scatterfit.plan(job).storage
    scatterfit.train(job)
    paths = Path(".scatterfit").glob("**/=runs*")
    size = sum(path.stat().st_size for path in paths if path.is_file())
    assert quote.bytes_per_run == pytest.approx(size, rel=0.25)
    assert quote.retained_monthly_usd == pytest.approx(14 * 0.023 * size / 2**30, rel=0.25)
    assert quote.monthly_growth_usd == pytest.approx(quote.retained_monthly_usd * 30 / 14)
    assert "registry.keep_count" in run_command(tmp_path, "plan", job).stdout
