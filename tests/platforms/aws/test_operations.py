"""The CloudFormation calls, against botocore's Stubber, which validates them."""

import datetime
import json
from types import SimpleNamespace

import botocore.session
import pytest
from botocore.stub import ANY, Stubber
from msgspec.structs import replace
from pyiceberg.utils.config import Config
from typer.testing import CliRunner

import scatterfit
from scatterfit.cli.commands import app
from scatterfit.config.job import load_job_template
from scatterfit.data.sources import iceberg
from scatterfit.errors import DeploymentError, InvalidJobError
from scatterfit.platforms.aws import operations, stack
from scatterfit.platforms.aws.template import DESCRIPTION, create_template
from scatterfit.platforms.selection import load_platform
from scatterfit.service.api.deployment import add_scheduled_jobs

DEPLOYMENT = scatterfit.Deployment(
    image="123456789012.dkr.ecr.eu-west-1.amazonaws.com/scatterfit:1",
    log_locations=("s3://ads/logs",),
)
JOB = {"data": {"train": "s3://ads/logs/{date-1}/"}, "schedule": {"time": "02:00"}}
TIME = datetime.datetime(2026, 1, 1)


@pytest.fixture
def stubber(monkeypatch, tmp_path):
    session = botocore.session.get_session()
    client = session.create_client("cloudformation", endpoint_url="http://127.0.0.1:1")
    monkeypatch.setattr(operations, "_create_client", lambda region: client)
    monkeypatch.setattr(stack, "POLL_INTERVAL_SECONDS", 0)
    monkeypatch.setattr(stack.Stack, "_create_token", lambda self: "token")
    monkeypatch.chdir(tmp_path)
    with Stubber(client) as stubber:
        yield stubber
        stubber.assert_no_pending_responses()


def expect_states(stubber, *states, description=DESCRIPTION):
    for state in states:
        if state is None:
            message = "Stack with id scatterfit does not exist"
            stubber.add_client_error("describe_stacks", "ValidationError", message)
        else:
            fields = {"StackName": "scatterfit", "CreationTime": TIME, "Description": description}
            stubber.add_response("describe_stacks", {"Stacks": [{"StackStatus": state, **fields}]})


def expect_change_set(stubber, change_set_type, failure=None):
    parameters = dict.fromkeys(("StackName", "ChangeSetName", "TemplateBody", "Capabilities"), ANY)
    parameters |= {"ChangeSetType": change_set_type, "ImportExistingResources": True}
    stubber.add_response("create_change_set", {"Id": "change-set"}, parameters)
    stubber.add_response("describe_change_set", {"Status": "CREATE_PENDING"})
    if failure:
        stubber.add_response("describe_change_set", {"Status": "FAILED", "StatusReason": failure})
    else:
        stubber.add_response("describe_change_set", {"Status": "CREATE_COMPLETE"})
        stubber.add_response("execute_change_set", {})


@pytest.mark.parametrize(
    ("state", "change_set_type", "final_state"),
    [
        (None, "CREATE", "CREATE_COMPLETE"),
        (None, "CREATE", "IMPORT_COMPLETE"),
        ("REVIEW_IN_PROGRESS", "CREATE", "CREATE_COMPLETE"),
        ("UPDATE_ROLLBACK_COMPLETE", "UPDATE", "UPDATE_COMPLETE"),
    ],
)
def test_deploy_writes_the_platform_file_and_schedules_jobs(
    stubber, tmp_path, monkeypatch, state, change_set_type, final_state
):
    scheduled = []
    monkeypatch.setattr(
        "scatterfit.service.api.deployment.schedule", lambda job, platform: scheduled.append(job)
    )
    expect_states(stubber, state)
    expect_change_set(stubber, change_set_type)
    expect_states(stubber, f"{change_set_type}_IN_PROGRESS", final_state)
    assert scatterfit.deploy(DEPLOYMENT, jobs=[JOB]) == load_platform(tmp_path / "platform.toml")
    assert "testing" not in (tmp_path / "platform.toml").read_text()
    assert [job.data.train for job in scheduled] == [(JOB["data"]["train"],)]


def test_deploy_expands_the_home_directory_of_the_platform_file(stubber, tmp_path, monkeypatch):
    (tmp_path / "home").mkdir()
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    expect_states(stubber, None)
    expect_change_set(stubber, "CREATE")
    expect_states(stubber, "CREATE_COMPLETE")
    assert scatterfit.deploy(DEPLOYMENT, "~/aws.toml") == load_platform(tmp_path / "home/aws.toml")


def test_unchanged_stack_is_not_an_error(stubber):
    expect_states(stubber, "CREATE_COMPLETE")
    expect_change_set(stubber, "UPDATE", "The submitted information didn't contain changes.")
    stubber.add_response("delete_change_set", {})
    assert scatterfit.deploy(DEPLOYMENT).store.region == "eu-west-1"


def test_failed_creation_names_its_cause_and_is_replaced(stubber, tmp_path):
    expect_states(stubber, None)
    expect_change_set(stubber, "CREATE")
    expect_states(stubber, "ROLLBACK_COMPLETE")
    event = dict.fromkeys(("StackId", "EventId", "StackName", "ClientRequestToken"), "token")
    event |= {"Timestamp": TIME, "LogicalResourceId": "Watchdog", "ResourceStatus": "CREATE_FAILED"}
    events = [event | {"ResourceStatusReason": "no such image"}]
    stubber.add_response("describe_stack_events", {"StackEvents": events})
    with pytest.raises(DeploymentError, match="Watchdog: no such image"):
        scatterfit.deploy(DEPLOYMENT)
    assert not list(tmp_path.iterdir())
    expect_states(stubber, "ROLLBACK_COMPLETE", "ROLLBACK_COMPLETE")
    stubber.add_response("delete_stack", {})
    expect_states(stubber, None)
    expect_change_set(stubber, "CREATE")
    expect_states(stubber, "IMPORT_COMPLETE")
    scatterfit.deploy(DEPLOYMENT)


def test_remove_deletes_only_a_stack_of_scatterfit(stubber):
    expect_states(stubber, "CREATE_COMPLETE")
    stubber.add_response("delete_stack", {})
    expect_states(stubber, "DELETE_IN_PROGRESS", None, None)
    expect_states(stubber, "CREATE_COMPLETE", description="billing")
    scatterfit.remove_deployment()
    with pytest.raises(DeploymentError, match="has no stack"):
        scatterfit.remove_deployment()
    with pytest.raises(DeploymentError, match="not scatterfit's"):
        scatterfit.remove_deployment()


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        ({"data": {"train": "s3://ads/logs2/a"}}, "outside all --logs"),
        ({"workers": {"memory_mb": 2048}}, "--memory-mb 2048"),
        ({"workers": {"lifetime_seconds": 60}}, "--lifetime-seconds 60"),
        ({"schedule": None}, "needs a .schedule. table"),
        ({"data": {"train": "s3://ads/logs/{date-1d}/"}}, "date-1d"),
        ({"data": {"train": "s3://ads/logs/{date-1..date-7}/"}}, "date-1..date-7"),
        ({"function": {"name": "worker"}}, "needs a .store. table"),
        ({"warm_start_version": 1}, "needs warm_start_run"),
    ],
)
def test_job_that_cannot_run_is_refused_before_any_request(stubber, tables, message):
    with pytest.raises(InvalidJobError, match=message):
        scatterfit.deploy(DEPLOYMENT, jobs=[JOB | tables])


def test_jobs_with_one_name_are_refused_before_any_request(stubber):
    with pytest.raises(InvalidJobError, match="several jobs have name = 'job'"):
        scatterfit.deploy(DEPLOYMENT, jobs=[JOB, JOB | {"data": {"train": "s3://ads/logs/a"}}])


def test_policy_above_the_iam_limit_is_refused_before_any_request(stubber):
    deployment = scatterfit.Deployment(
        image=DEPLOYMENT.image,
        bucket_count=24,
        memory_sizes_mb=tuple(range(1000, 1012)),
        log_locations=tuple(f"s3://advertising-logs-{index}/clicks/daily" for index in range(40)),
    )
    with pytest.raises(InvalidJobError, match=r"40 --logs.*IAM allows 10240"):
        scatterfit.deploy(deployment)


def test_job_on_a_catalog_table_is_scheduled(stubber, monkeypatch):
    scheduled = []
    monkeypatch.setattr(
        "scatterfit.service.api.deployment.schedule", lambda job, platform: scheduled.append(job)
    )
    expect_states(stubber, None)
    expect_change_set(stubber, "CREATE")
    expect_states(stubber, "CREATE_COMPLETE")
    url = "iceberg://prod/ads.clicks/dt={date-1}"
    scatterfit.deploy(DEPLOYMENT, jobs=[JOB | {"data": {"train": url}}])
    assert [job.data.train for job in scheduled] == [(url,)]


@pytest.mark.parametrize("catalog_type", ["glue", "rest"])
def test_functions_can_read_the_glue_table_of_a_scheduled_job(monkeypatch, catalog_type):
    monkeypatch.setenv("PYICEBERG_CATALOG__PROD__TYPE", catalog_type)
    job = load_job_template(JOB | {"data": {"train": "iceberg://prod/ads.clicks/dt={date-1}"}})
    text = json.dumps(create_template(add_scheduled_jobs(DEPLOYMENT, [job])))
    parts = ["glue:GetTable", ":catalog", ":database/ads", ":table/ads/clicks", "PROD__TYPE"]
    assert [part for part in parts if part in text] == (parts if catalog_type == "glue" else [])


@pytest.mark.parametrize(("state", "exit_status"), [("ok", 0), ("failed", 1)])
def test_command_reports_the_checks_of_doctor(monkeypatch, state, exit_status):
    diagnosis = SimpleNamespace(is_healthy=state == "ok")
    monkeypatch.setattr("scatterfit.service.api.deployment.apply_deployment", lambda *_: None)
    monkeypatch.setattr("scatterfit.service.api.diagnosis.doctor", lambda platform: diagnosis)
    monkeypatch.setattr("scatterfit.cli.deployment.print_diagnosis", lambda _: print(state))
    result = CliRunner().invoke(app, ["deploy", "--image", DEPLOYMENT.image])
    assert result.exit_code == exit_status
    assert result.stdout.count("\n") == 1 and result.stderr.endswith(f"{state}\n")


@pytest.mark.parametrize(
    ("name", "value", "refused_key"),
    [
        ("GLUE__ID", "210987654321", "glue.id"),
        ("GLUE__REGION", "us-east-1", "glue.region"),
        ("CLIENT__REGION", "us-east-1", "client.region"),
        ("GLUE__ID", "123456789012", None),
        ("GLUE__REGION", "eu-west-1", None),
    ],
)
def test_glue_catalog_of_another_account_or_region_is_refused(
    monkeypatch, name, value, refused_key
):
    monkeypatch.setenv("PYICEBERG_CATALOG__PROD__TYPE", "glue")
    monkeypatch.setenv(f"PYICEBERG_CATALOG__PROD__{name}", value)
    job = load_job_template(JOB | {"data": {"train": "iceberg://prod/ads.clicks"}})
    if refused_key:
        with pytest.raises(InvalidJobError, match=f"{refused_key} = '{value}'"):
            add_scheduled_jobs(DEPLOYMENT, [job])
    else:
        assert add_scheduled_jobs(DEPLOYMENT, [job]).glue_tables == ("iceberg://prod/ads.clicks",)


@pytest.mark.parametrize("catalog_name", ["prod", "glue_catalog", "Glue-Catalog", "a_b-c"])
def test_functions_find_the_catalog_that_their_variables_define(monkeypatch, catalog_name):
    deployment = replace(DEPLOYMENT, glue_tables=(f"iceberg://{catalog_name}/ads.clicks",))
    function = create_template(deployment)["Resources"]["Watchdog"]["Properties"]
    for name, value in function["Environment"]["Variables"].items():
        monkeypatch.setenv(name, value)

    def load_catalog(name):
        assert Config().get_catalog_config(name) == {"type": "glue"}
        table = SimpleNamespace(metadata_location="s3://ads/v1.metadata.json")
        return SimpleNamespace(load_table=lambda identifier: table)

    monkeypatch.setattr(iceberg, "load_catalog", load_catalog)
    assert iceberg.fetch_metadata_name(catalog_name, "ads.clicks") == "s3://ads/v1.metadata.json"
