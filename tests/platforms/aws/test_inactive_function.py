"""Lambda rejects invocations while it restores the image of a function that was idle."""

import io
from types import SimpleNamespace

import pytest
from botocore.exceptions import ClientError

from scatterfit.config.platform import FunctionConfig, StoreConfig
from scatterfit.errors import FunctionError
from scatterfit.fleet import invoker
from scatterfit.fleet.calls import LambdaCaller


def call_after_rejections(monkeypatch, codes):
    def invoke(**request):
        if codes:
            raise ClientError({"Error": {"Code": codes.pop(), "Message": ""}}, "Invoke")
        return {"Payload": io.BytesIO(b'"report"')}

    monkeypatch.setattr(invoker, "ACTIVATION_POLL_SECONDS", 0)
    monkeypatch.setattr(
        LambdaCaller, "_get_client", lambda *_, **__: SimpleNamespace(invoke=invoke)
    )
    caller = LambdaCaller(StoreConfig(buckets=("bucket",)), FunctionConfig())
    return caller.call_function({}, 1769, 900)


def test_a_call_waits_until_the_function_is_active(monkeypatch):
    assert call_after_rejections(monkeypatch, ["CodeArtifactUserPendingException"] * 5) == "report"


@pytest.mark.parametrize(
    ("code", "count"), [("AccessDeniedException", 1), ("ResourceNotReadyException", 1000)]
)
def test_a_call_raises_any_other_or_lasting_rejection(monkeypatch, code, count):
    with pytest.raises(FunctionError, match=code):
        call_after_rejections(monkeypatch, [code] * count)
