import resource
from contextlib import closing

import msgspec

from scatterfit.emulator.functions.ledger import InvocationRecord, Ledger, compute_usage


def create_record(run_id):
    return InvocationRecord(
        request_id=run_id,
        run_id=run_id,
        function_name="w-2048mb-9s",
        memory_mb=2048,
        is_cold_start=True,
        start_time=0.0,
        outcome="succeeded",
    )


def test_duration_is_rounded_up_to_a_millisecond():
    record = create_record("a")
    record.set_duration(1.4991)
    usage = compute_usage([record, record])
    assert (usage.invocation_count, usage.gb_seconds) == (2, 6.0)


def test_records_survive_a_partial_last_line(tmp_path):
    path = tmp_path / "ledger"
    for run_id in "ab":
        ledger = Ledger(path)
        ledger.persist_record(create_record(run_id))
        ledger.close()
        path.write_bytes(path.read_bytes() + b'{"request_')
    ledger = Ledger(path)
    ledger.close()
    assert ledger.get_records(None) == [create_record("a"), create_record("b")]
    assert ledger.get_records("b") == [create_record("b")]


def test_a_torn_line_loses_no_other_record(tmp_path):
    path = tmp_path / "ledger"
    first, torn, last = (msgspec.json.encode(create_record(run_id)) for run_id in "abc")
    path.write_bytes(first + b"\n" + torn[:20] + torn + b"\n" + last + b"\n")
    with closing(Ledger(path)) as ledger:
        assert ledger.get_records(None) == [create_record("a"), create_record("c")]


def test_records_of_a_full_disk_are_written_once_it_has_space(tmp_path):
    path = tmp_path / "ledger"
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with closing(Ledger(path)) as ledger:
        resource.setrlimit(resource.RLIMIT_FSIZE, (20, limits[1]))
        try:
            ledger.add_record(create_record("a"))  # A short write.
            ledger.add_record(create_record("b"))  # An error.
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        ledger.add_record(create_record("c"))
    with closing(Ledger(path)) as ledger:
        assert ledger.get_records(None) == list(map(create_record, "abc"))
