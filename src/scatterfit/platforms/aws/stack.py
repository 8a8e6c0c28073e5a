"""Creates, updates and deletes a CloudFormation stack."""

import secrets
import time
from typing import Any

import msgspec
from botocore.exceptions import ClientError

from scatterfit.errors import DeploymentError
from scatterfit.platforms.aws.roles import Json
from scatterfit.platforms.aws.template import DESCRIPTION

POLL_INTERVAL_SECONDS = 5.0
TIMEOUT_SECONDS = 3600.0
_SUCCESS_STATES = ("CREATE_COMPLETE", "UPDATE_COMPLETE", "IMPORT_COMPLETE")
_FAILED_CREATION_STATES = ("ROLLBACK_COMPLETE", "ROLLBACK_FAILED", "CREATE_FAILED", "DELETE_FAILED")
"""A stack in these states can only be deleted."""
_NO_CHANGE_REASONS = ("didn't contain changes", "No updates are to be performed")
_EMPTY_STATE = "REVIEW_IN_PROGRESS"
"""The stack has a change set that was never executed, and no template."""


class Stack:
    """One stack. A stack of that name that scatterfit did not create is never changed."""

    def __init__(self, client: Any, name: str) -> None:
        self._client = client
        self._name = name

    def apply_template(self, template: Json) -> None:
        """Return when the stack matches `template`. Buckets of a removed stack are imported."""
        state = self._read_state()
        if state in _FAILED_CREATION_STATES:
            self.delete()
            state = None
        change_set_id = self._client.create_change_set(
            StackName=self._name,
            ChangeSetName=f"scatterfit-{secrets.token_hex(6)}",
            ChangeSetType="CREATE" if state in (None, _EMPTY_STATE) else "UPDATE",
            TemplateBody=msgspec.json.encode(template).decode(),
            Capabilities=["CAPABILITY_IAM"],
            ImportExistingResources=True,
        )["Id"]
        if not self._wait_for_change_set(change_set_id):
            self._client.delete_change_set(ChangeSetName=change_set_id)
            return
        token = self._create_token()
        self._client.execute_change_set(ChangeSetName=change_set_id, ClientRequestToken=token)
        self._wait_for_operation(_SUCCESS_STATES, token)

    def delete(self) -> None:
        """Delete the stack. Its buckets are retained."""
        if self._read_state() is None:
            raise DeploymentError(f"{self._client.meta.region_name} has no stack {self._name}")
        token = self._create_token()
        self._client.delete_stack(StackName=self._name, ClientRequestToken=token)
        self._wait_for_operation((None,), token)

    def _create_token(self) -> str:
        """Return an id that makes a request idempotent and marks the events that it causes."""
        return f"scatterfit-{secrets.token_hex(8)}"

    def _read_state(self) -> str | None:
        try:
            stack = self._client.describe_stacks(StackName=self._name)["Stacks"][0]
        except ClientError as error:
            if "does not exist" in error.response["Error"]["Message"]:
                return None
            raise
        if stack["StackStatus"] != _EMPTY_STATE and stack.get("Description") != DESCRIPTION:
            raise DeploymentError(f"stack {self._name} is not scatterfit's: use another --name")
        return str(stack["StackStatus"])

    def _wait_for_change_set(self, change_set_id: str) -> bool:
        """Return whether the change set changes anything."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            self._sleep_before(deadline)
            change_set = self._client.describe_change_set(ChangeSetName=change_set_id)
            if change_set["Status"] == "CREATE_COMPLETE":
                return True
            if change_set["Status"] == "FAILED":
                reason = change_set.get("StatusReason", "")
                if any(text in reason for text in _NO_CHANGE_REASONS):
                    return False
                raise DeploymentError(f"stack {self._name}: {reason}")

    def _wait_for_operation(self, expected_states: tuple[str | None, ...], token: str) -> None:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        state: str | None = _EMPTY_STATE
        while state is not None and state.endswith("_IN_PROGRESS"):
            self._sleep_before(deadline)
            state = self._read_state()
        if state not in expected_states:
            events = self._client.describe_stack_events(StackName=self._name)["StackEvents"]
            causes = (
                f"; {event['LogicalResourceId']}: {event.get('ResourceStatusReason')}"
                for event in reversed(events)
                if event.get("ClientRequestToken") == token and "FAILED" in event["ResourceStatus"]
            )
            raise DeploymentError(f"stack {self._name} is {state}{''.join(causes)}")

    def _sleep_before(self, deadline: float) -> None:
        if time.monotonic() > deadline:
            raise DeploymentError(f"stack {self._name} is still busy after {TIMEOUT_SECONDS:g} s")
        time.sleep(POLL_INTERVAL_SECONDS)
