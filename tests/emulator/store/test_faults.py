"""Each store fault as unmodified boto3 sees it."""

import time

import boto3
import msgspec
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from scatterfit.config.faults import FaultRule
from scatterfit.config.job import convert_table
from scatterfit.emulator.store import INSTANT_SETTINGS, fetch_store_report
from scatterfit.emulator.store.history import read_writes
from scatterfit.errors import InvalidJobError
from tests.emulator.process_helpers import wait_until

BODY = b"first\nsecond\n" * 10_000


class Store:
    """Each request has one attempt and its own connection, and returns a status on an error."""

    def __init__(self, endpoint, credentials):
        self.endpoint = endpoint
        self.credentials = credentials
        self.boto = boto3.client(
            "s3",
            endpoint_url=endpoint,
            aws_access_key_id=credentials.access_key_id,
            aws_secret_access_key=credentials.secret_access_key,
            config=Config(retries={"total_max_attempts": 1}, read_timeout=5),
        )

    def put_object(self, key):
        return self._send(lambda: self.boto.put_object(Bucket="main", Key=key, Body=BODY) and 200)

    def get_object(self, key):
        return self._send(lambda: self.boto.get_object(Bucket="main", Key=key)["Body"].read())

    def list_keys(self):
        return [item["Key"] for item in self.boto.list_objects_v2(Bucket="main")["Contents"]]

    def get_fault_counts(self):
        return fetch_store_report(self.endpoint, self.credentials).fault_counts

    def _send(self, request):
        try:
            return request()
        except ClientError as error:
            return error.response["ResponseMetadata"]["HTTPStatusCode"]
        except BotoCoreError:
            return "disconnected"
        finally:
            self.boto.close()


@pytest.fixture
def start_store(start_server, credentials):
    def start_with_rule(**rule):
        settings = msgspec.structs.replace(
            INSTANT_SETTINGS, fault_rules=(FaultRule(**rule),), record_history=True
        )
        return Store(start_server(settings, process_count=3).endpoint, credentials)

    return start_with_rule


@pytest.mark.parametrize(
    ("fault", "timing", "expected_status", "is_applied"),
    [
        ("conflict", "before", 409, False),
        ("internal_error", "before", 500, False),
        ("internal_error", "after", 500, True),
        ("reset", "before", "disconnected", False),
        ("reset", "after", "disconnected", True),
        ("store_restart", "before", "disconnected", False),
        ("store_restart", "after", "disconnected", True),
        ("full_disk", "before", 500, False),
    ],
)
def test_failed_write(tmp_path, start_store, fault, timing, expected_status, is_applied):
    store = start_store(fault=fault, timing=timing)
    assert store.put_object("a") == expected_status
    assert store.get_object("a") == (BODY if is_applied else 404)
    assert [write.body for write in read_writes(tmp_path)] == [BODY] * is_applied
    assert store.get_fault_counts() == {fault: 1}


def test_counts_are_shared_by_all_processes(start_store):
    store = start_store(fault="conflict", key="^a", after="start", skip_count=4, count=3, per="new")
    keys = [*"aa", "start", *"a" * 9, "b", "new", *"a" * 5]
    failed_indices = [index for index, key in enumerate(keys) if store.put_object(key) == 409]
    assert failed_indices == [7, 8, 9, 14, 15, 16]


def test_late_write_lands_after_its_client_gave_up(start_store):
    store = start_store(fault="late_write", key="late", until="release")
    assert store.put_object("late") == "disconnected"
    assert store.get_object("late") == 404
    store.put_object("release")
    wait_until(lambda: store.get_object("late") == BODY)


def test_new_object_is_invisible_for_a_while(start_store):
    store = start_store(fault="delayed_visibility", key="new", until="release")
    assert (store.put_object("old"), store.put_object("new")) == (200, 200)
    assert (store.get_object("new"), store.list_keys()) == (404, ["old"])
    store.put_object("release")
    assert store.get_object("new") == BODY


@pytest.mark.parametrize(
    ("fault", "is_permanent"),
    [
        ("truncated_body", False),
        ("corrupt_body", False),
        ("corrupt_object", True),
        ("changed_object", True),
    ],
)
def test_damaged_bytes(start_store, fault, is_permanent):
    store = start_store(fault=fault)
    store.put_object("a")
    first = store.get_object("a")
    assert first == "disconnected" if fault == "truncated_body" else len(first) == len(BODY)
    assert first != BODY
    assert store.get_object("a") == (first if is_permanent else BODY)


def test_existing_object_is_not_found_for_a_while(start_store):
    store = start_store(fault="not_found", key="hidden", until="release")
    store.put_object("visible")
    store.put_object("hidden")
    assert (store.get_object("hidden"), store.list_keys()) == (404, ["visible"])
    store.put_object("release")
    assert store.get_object("hidden") == BODY


@pytest.mark.parametrize("fault", ["corrupt_object", "deleted_object"])
def test_object_is_damaged_at_rest_after_a_read(start_store, fault):
    store = start_store(fault=fault, method="GET")
    store.put_object("a")
    assert store.get_object("a") == BODY
    second = store.get_object("a")
    assert second == 404 if fault == "deleted_object" else len(second) == len(BODY)
    assert second != BODY


def test_slow_down_lasts_for_its_duration(start_store):
    store = start_store(fault="slow_down", seconds=1)
    start_time = time.monotonic()
    assert store.put_object("a") == 503
    wait_until(lambda: store.get_object("a") == 404)
    assert time.monotonic() - start_time >= 1


def test_outage_spares_the_admin_route(start_store):
    store = start_store(fault="outage", timing="after")
    assert store.put_object("a") == 200
    assert {store.get_object("a") for _ in range(10)} == {500}
    assert store.get_fault_counts() == {"outage": 1}


@pytest.mark.parametrize(
    ("rule", "cause"),
    [
        ({"fault": "flood"}, "flood"),
        ({"fault": "conflict", "method": "GET"}, "method"),
        ({"fault": "kill", "key": "("}, "regular expression"),
        ({"fault": "drop", "after": "a"}, "INVOKE"),
        ({"fault": "pause", "seconds": -1}, "negative"),
        ({"fault": "clock_skew"}, "seconds"),
    ],
)
def test_invalid_rule_is_rejected(rule, cause):
    with pytest.raises(InvalidJobError, match=cause):
        convert_table(rule, FaultRule, "job")
