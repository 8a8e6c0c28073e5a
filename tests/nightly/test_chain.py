"""Which model a night continues, and what it reads to decide that."""

import asyncio
from functools import partial
from pathlib import Path

import msgspec
import pytest
from pyarrow import csv, parquet

import scatterfit
from scatterfit.config.job import load_job
from scatterfit.config.times import parse_instant
from scatterfit.core.statistics import Statistics
from scatterfit.errors import InvalidJobError
from scatterfit.nightly.chain_storage import read_chain
from scatterfit.nightly.manual_entries import roll_back_registry
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.model_copies import open_model
from scatterfit.service.connection import Connection
from scatterfit.service.maintenance.repair import restore_chain_record
from scatterfit.service.scheduling.submission import submit_scheduled_job
from scatterfit.service.submission.preparation import submit_job
from scatterfit.storage.interface import Location
from tests.nightly import idle_nights
from tests.nightly.idle_nights import (
    IdlePlatform,
    create_job,
    draw_times,
    finish_run,
    get_date,
    get_day,
    read_times,
    write_rows,
)
from tests.platforms.test_toy_platform import ToyPlatform
from tests.service.idle_runs import write_slices

DAY = "logs/dt={date-1}"
RANGE = {"time": "ts", "train_range": ["{date-4}", "{date}"]}


@pytest.fixture
def platform():
    return IdlePlatform()


@pytest.fixture
def run_night(platform):
    for day in range(12):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    return partial(idle_nights.run_night, platform)


def list_days(night):
    return sorted(set(map(get_day, night.trained)))


def delete_objects(platform, predicate):
    async def list_and_delete():
        client = Connection(platform).client
        listing = await client.list_objects(Location("toy", ""))
        locations = [Location("toy", info.key) for info in listing if predicate(info.key)]
        assert locations
        await client.delete(locations)

    asyncio.run(list_and_delete())


def read_record(platform, night):
    async def open_and_read():
        client = Connection(platform).client
        return await read_chain(await open_model(client, platform.buckets, night.run_id))

    return asyncio.run(open_and_read())


def test_second_run_of_a_date_on_other_rows_continues_the_first(run_night):
    write_rows("stream", draw_times(2, seed=1))
    run_night(1, train=DAY)
    night = run_night(2, train=DAY)
    assert run_night(2, train="stream").base_run_id == night.run_id
    refresh = run_night(2, train="stream")
    assert refresh.base_run_id == night.run_id
    with pytest.raises(InvalidJobError, match="registry rollback"):
        run_night(2, train=DAY)
    assert run_night(3, train=DAY).base_run_id == refresh.run_id


def test_repeated_night_replaces_the_first_one_also_with_corrected_or_further_logs(run_night):
    base = run_night(1, train=DAY)
    run_night(2, train=DAY)
    write_rows(f"logs/dt={get_date(1)}/part", draw_times(1, 1000))
    assert run_night(2, train=DAY).base_run_id == base.run_id
    write_rows("stream", draw_times(2, 5000, seed=1))
    assert run_night(2, train=[DAY, "stream"]).base_run_id == base.run_id


def submit_night(platform, day, tables=(), **data):
    job = load_job(create_job(**data) | dict(tables), get_date(day))
    return asyncio.run(submit_job(Connection(platform), job))


def test_repeated_date_does_not_continue_the_chain_that_its_first_run_discarded(
    run_night, platform
):
    run_night(4, **RANGE)
    asyncio.run(finish_run(submit_night(platform, 5, {"registry": {"warm_start": False}}, **RANGE)))
    assert run_night(5, **RANGE).base_run_id is None


def test_corrected_repetition_replaces_the_first_run_despite_a_late_file(run_night):
    base = run_night(4, **RANGE)
    run_night(5, **RANGE)
    write_rows("logs/late", draw_times(4, 10, seed=1))
    assert run_night(5, **RANGE, filter="user % 5 > 0").base_run_id == base.run_id


def test_named_base_without_a_registry_skips_the_trained_times(run_night, platform):
    tables = {"registry": None, "warm_start_run": run_night(4, **RANGE).run_id}
    inputs = submit_night(platform, 5, tables, **RANGE).spec.inputs
    trained = read_times(msgspec.json.decode(inputs, type=Inputs).train)[0]
    assert set(map(get_day, trained)) == {4}


def test_warm_start_from_an_unfinished_run_trains_on_its_rows(run_night, platform, monkeypatch):
    async def commit_version(run):
        fields = {"parent_digest": run.latest.digest, "commit_time": 0.0}
        fields["slice_digests"] = await write_slices(run, Statistics())
        await run.commit(Manifest(run_id=run.spec.run_id, round_index=1, **fields))

    run_night(4, **RANGE)
    unfinished = submit_night(platform, 5, **RANGE)
    asyncio.run(commit_version(unfinished))
    monkeypatch.setattr("scatterfit.nightly.warm_start.KERNEL_VERSION", 1000)
    tables = {"warm_start_run": unfinished.spec.run_id, "warm_start_version": 1}
    run = submit_night(platform, 5, tables, **RANGE)
    trained = read_times(msgspec.json.decode(run.spec.inputs, type=Inputs).train)[0]
    assert set(map(get_day, trained)) == {4}
    asyncio.run(finish_run(run))
    assert list_days(run_night(6, **RANGE)) == [5]


def test_chain_refuses_another_label(run_night):
    run_night(4, **RANGE)
    with pytest.raises(InvalidJobError, match=r"data\.label is 'odd'.*warm_start = false"):
        run_night(5, **RANGE, label="odd", derived={"odd": "epoch_us(ts) % 4 = 1"})


@pytest.mark.parametrize("warm_start", [False, True])
def test_gate_refuses_the_earlier_run_of_a_date_that_lacks_rows(run_night, platform, warm_start):
    tables = {"registry": {"warm_start": warm_start}}
    run_night(4, **RANGE)
    stale_run = submit_night(platform, 5, tables, **RANGE)
    write_rows("logs/rest", draw_times(4, seed=1))
    asyncio.run(finish_run(submit_night(platform, 5, tables, **RANGE)))
    with pytest.raises(AssertionError, match="rows that this run lacks"):
        asyncio.run(finish_run(stale_run))


def test_gate_accepts_a_night_that_has_the_rows_of_text_without_bounds(platform, monkeypatch):
    monkeypatch.setattr("scatterfit.data.times.declared.MAX_SCANNED_SIZE", 0)
    runs = []
    Path("logs").mkdir()
    for day in range(3):
        write_rows("table", draw_times(day))
        csv.write_csv(parquet.read_table("table"), f"logs/{day}.csv")
        runs.append(submit_night(platform, day + 1, **RANGE))
        if not day:
            asyncio.run(finish_run(runs.pop()))
    for run in runs:
        asyncio.run(finish_run(run))


def test_gate_accepts_a_run_whose_ancestor_was_promoted_again(run_night, platform):
    ancestor = run_night(4, **RANGE)
    run_night(5, **RANGE)
    run = submit_night(platform, 6, **RANGE)
    scatterfit.promote("job", ancestor.run_id, platform=platform)
    asyncio.run(finish_run(run))


def test_date_of_a_model_that_was_promoted_again_after_a_rollback_is_repeated(run_night, platform):
    nights = [run_night(day, **RANGE) for day in (4, 5, 6)]
    asyncio.run(roll_back_registry(Connection(platform).client, platform.buckets, "job", 1))
    scatterfit.promote("job", nights[2].run_id, platform=platform)
    assert run_night(6, **RANGE).base_run_id == nights[1].run_id


def test_overwritten_file_with_later_times_continues_a_model_of_its_date(run_night):
    nights = []
    for day in (1, 2):
        write_rows("latest", draw_times(day))
        nights.append(run_night(3, train="latest", time="ts"))
    assert nights[1].base_run_id == nights[0].run_id


def test_small_overlap_of_an_overwritten_file_is_left_out(run_night):
    write_rows("latest", draw_times(1))
    base = run_night(2, train="latest", time="ts")
    write_rows("latest", draw_times(2).union(sorted(draw_times(1))[-20:]))
    with pytest.raises(InvalidJobError, match=r"registry\.late_rows"):  # It has part of an hour.
        run_night(3, train="latest", time="ts")
    night = run_night(3, train="latest", time="ts", late_rows="skip")
    assert (night.base_run_id, list_days(night)) == (base.run_id, [2])


def test_date_range_starts_from_scratch_after_missed_nights(run_night):
    for day in (2, 6, 7):
        assert run_night(day, train="logs/dt={date-2..date-1}").base_run_id is None


def test_date_range_of_missed_days_continues_a_chain_of_single_days(run_night):
    base = run_night(2, train=DAY)
    assert run_night(4, train="logs/dt={date-2..date-1}").base_run_id == base.run_id


def test_train_range_continues_dated_paths_and_catches_up_on_missed_nights(run_night):
    run_night(3, train=DAY)
    assert list_days(run_night(4, **RANGE)) == [0, 1, 3]
    assert list_days(run_night(7, **RANGE)) == [4, 5, 6]
    assert list_days(run_night(8, **RANGE)) == [7]


def test_train_range_skips_the_trained_times_of_a_converted_log(run_night):
    run_night(4, **RANGE)
    write_rows("table/part", set().union(*map(draw_times, range(6))))
    assert list_days(run_night(5, train="table", **RANGE)) == [4]


@pytest.mark.parametrize("cutoff", ["{date}", None])
@pytest.mark.parametrize("is_compacted", [False, True])
def test_rows_with_open_labels_are_trained_in_a_later_night(run_night, cutoff, is_compacted):
    data = RANGE | {"label_delay_seconds": 129_600, "label_cutoff": cutoff}
    times = []
    for day in (4, 5, 6):
        write_rows("table", set().union(*map(draw_times, range(day))))
        night = run_night(day, train="table" if is_compacted else "logs", **data)
        times += night.trained | night.evaluated
        assert get_day(max(times)) == day - 2
    assert sorted(times) == sorted(set().union(*map(draw_times, range(6))))[: len(times)]


def test_train_range_without_new_logs_is_refused(run_night):
    run_night(12, **RANGE)
    with pytest.raises(InvalidJobError, match="has trained on all times"):
        run_night(13, **RANGE)


def test_gate_refuses_a_partial_day_of_a_train_range(run_night):
    run_night(4, **RANGE)
    write_rows(f"logs/dt={get_date(4)}/part", sorted(draw_times(4))[:30])
    with pytest.raises(AssertionError, match="min_row_ratio"):
        run_night(5, **RANGE)


def test_record_outlives_all_ancestors(run_night, platform):
    *ancestors, _ = (run_night(day, train=DAY) for day in (1, 2, 3))
    prefixes = ("runs/", *(f"models/{night.run_id}/" for night in ancestors))
    delete_objects(platform, lambda key: key.startswith(prefixes))
    assert list_days(run_night(4, **RANGE)) == [3]


def test_lost_record_is_derived_from_the_ancestors(run_night, platform):
    *_, night = (run_night(day, train=DAY) for day in (1, 2, 3))
    expected = read_record(platform, night)
    delete_objects(platform, lambda key: "/chain" in key)
    assert read_record(platform, night) == expected


@pytest.mark.parametrize("time", ["ts", None])
def test_old_files_are_merged_by_day_and_still_count(run_night, platform, monkeypatch, time):
    monkeypatch.setattr("scatterfit.nightly.chain.MAX_OLD_FILE_COUNT", 0)
    for day in range(3):
        for seed in (1, 2):
            write_rows(f"logs/dt={get_date(day)}/part{seed}", draw_times(day, 10, seed))
        night = run_night(day + 1, train=DAY, time=time)
    assert len(read_record(platform, night).files) == 2 + 3
    if time is None:
        with pytest.raises(InvalidJobError, match=r"no row counts.* registry\.late_rows"):
            run_night(4, **RANGE)
    assert list_days(run_night(4, **RANGE, late_rows=None if time else "skip")) == [3]


def test_many_filters_of_one_file_are_all_evaluated(run_night):
    write_rows("all", set().union(*map(draw_times, range(12))))
    condition = "ts::DATE = '{date-1}'" + " AND user > 0" * 60
    nights = [run_night(day, train="all", filter=condition) for day in range(1, 9)]
    assert all(night.base_run_id for night in nights[1:])
    assert not run_night(9, train="all", filter="ts::DATE = '{date-9}'").base_run_id


@pytest.mark.parametrize(("data", "is_scheduled"), [({"train": DAY}, False), (RANGE, True)])
def test_requests_of_a_submission_do_not_grow_with_the_chain(
    run_night, platform, data, is_scheduled
):
    job = create_job(**data) | {"schedule": {"time": "02:00"}}
    scatterfit.schedule(job, first_date=get_date(4), platform=platform)

    async def count_requests(date):
        connection = Connection(platform)
        platform.store_time = parse_instant(f"{date}T03:00") / 1e6
        platform.store.requests.clear()
        if is_scheduled:
            run_id = await submit_scheduled_job(connection, "job", date)
        else:
            run_id = (await submit_job(connection, load_job(job, date))).spec.run_id
        counts = platform.store.requests.copy()
        run = await connection.open_run(run_id)
        await run.find_latest_commit()
        await finish_run(run)
        return counts

    for day in range(12, 24):
        write_rows(f"logs/dt={get_date(day)}/part", draw_times(day))
    counts = [asyncio.run(count_requests(get_date(day))) for day in range(4, 24)]
    assert counts[16:] == [counts[16]] * 4  # A schedule reads its last 15 entries.


@pytest.mark.parametrize("time", ["ts", None])
@pytest.mark.parametrize("first", [{"filter": "ts::DATE = '{date-1}'"}, {"train": DAY}])
def test_chain_continues_after_a_switch_to_a_range(run_night, first, time):
    nights = [run_night(day, time=time, **first) for day in (2, 3, 4)]
    night = run_night(5, **RANGE | {"time": time})
    assert (night.base_run_id, list_days(night)) == (nights[-1].run_id, [4])


def test_refusal_without_a_registry_names_a_remedy_of_that_job(run_night, platform):
    tables = {"registry": None, "warm_start_run": run_night(4, **RANGE).run_id}
    write_rows(f"logs/dt={get_date(2)}/part", draw_times(2) | draw_times(2, 5, seed=1))
    with pytest.raises(InvalidJobError, match=r"needs a \[registry\] table.* data\.train_range"):
        submit_night(platform, 5, tables, **RANGE)
    submit_night(platform, 5, tables, **RANGE | {"train_range": ["{date-2}", "{date}"]})


def test_restored_record_equals_the_one_that_a_reader_derives(run_night, platform):
    night = [run_night(day, **RANGE) for day in (4, 5, 6)][-1]
    delete_objects(platform, lambda key: night.run_id in key and "chain" in key)
    expected = read_record(platform, night)

    async def restore_record():
        await restore_chain_record(await Connection(platform).open_run(night.run_id))

    asyncio.run(restore_record())
    assert read_record(platform, night) == expected


def test_chain_continues_between_one_shard_and_several(run_night):
    platform = ToyPlatform()
    base_run_id = None
    for day, shard_count in enumerate([1, 2, 1], 1):
        job = create_job(train=DAY) | {"date": get_date(day), "warm_start_run": base_run_id}
        job["training"] |= {"shard_count": shard_count, "divergence_check_fraction": 0}
        result = scatterfit.train(job | {"registry": None}, platform=platform)
        assert (result.state, result.warm_start_run) == ("succeeded", base_run_id)
        base_run_id = result.run_id
