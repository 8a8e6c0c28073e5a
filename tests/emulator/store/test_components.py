import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from scatterfit.core import latency
from scatterfit.emulator.store import disk
from scatterfit.emulator.store.counters import RateLimiter
from scatterfit.emulator.store.payload import Payload
from scatterfit.emulator.store.wire import S3Error


def test_latency_reproduces_the_quantiles():
    for quantiles in [*latency.READ_QUANTILES_MS.values(), *latency.WRITE_QUANTILES_MS.values()]:
        actual = [latency.interpolate_quantile(quantiles, p) for p in latency.PROBABILITIES]
        assert actual == pytest.approx(quantiles)


def test_connection_is_new_at_first_after_100_requests_and_after_an_idle_time():
    connection = latency.ConnectionState()
    new_indices = []
    for index, now in enumerate([*range(150), 160, 164]):
        if connection.start_request(now):
            new_indices.append(index)
        connection.finish_request(now)
    assert new_indices == [0, 100, 150]


def test_rate_limiters_on_one_file_share_their_tokens(tmp_path):
    limiters = [RateLimiter(tmp_path / "limit", 100, burst_seconds=1) for _ in range(2)]
    admitted_count = sum(limiters[ms % 2].admit_request(ms / 1000) for ms in range(10_000))
    assert admitted_count == pytest.approx(100 + 10 * 100, abs=1)


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.binary(min_size=1), max_size=5), st.integers(1, 40))
def test_aws_chunked_decoding_is_independent_of_packet_size(chunks, packet_size):
    body = b"".join(b"%x;chunk-signature=0\r\n%s\r\n" % (len(chunk), chunk) for chunk in chunks)
    payload = Payload({"x-amz-content-sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"})
    packets = [body[start : start + packet_size] for start in range(0, len(body), packet_size)]
    assert b"".join(payload.decode(packets)) == b"".join(chunks)
    with pytest.raises(S3Error, match="the body ends"):
        payload.verify()
    assert list(payload.decode([b"0\r\n\r\n"])) == []
    payload.verify()


def test_object_is_marked_until_its_directory_is_synced(tmp_path, monkeypatch):
    def is_marked():
        with (tmp_path / "object").open("rb") as file:
            return disk.is_being_published(file.fileno())

    states = []
    monkeypatch.setattr(disk, "sync_directory", lambda _: states.append(is_marked()))
    (tmp_path / "staging").mkdir()
    staged = disk.StagedFile(tmp_path)
    staged.sync()
    staged.publish(tmp_path / "object", is_exclusive=True)
    assert [*states, is_marked()] == [True, False]
    staged.discard()
    assert [path.name for path in tmp_path.rglob("*") if path.is_file()] == ["object"]
