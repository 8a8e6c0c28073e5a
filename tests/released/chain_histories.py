"""The first nights of random chains, as the commands of an earlier release have trained them.

As a script, it archives them. Its arguments are the release and an interpreter that has it:

    python -m tests.released.chain_histories a154f47 ../a154f47/.venv/bin/python
"""

import asyncio
import io
import json
import subprocess
import sys
import tarfile
import tempfile
from contextlib import chdir, contextmanager
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import astuple

from scatterfit.platforms.selection import load_platform
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.nightly.idle_nights import create_job, get_date, get_day
from tests.nightly.random_chains import FILTERS, History, Model
from tests.nightly.random_logs import BUCKET, ROOTS, LogFile, collect_rows
from tests.released.archive import read_members

RELEASES = ("d092141", "f01f175", "64e03f7", "a154f47", "785eb06d", "4f0fb5a4")
ARCHIVED_SEEDS = (1, 2, 3, 4, 6, 9, 12, 13)
"""With and without `data.time`, a registry and bounds of text files. Seed 2 has two heads."""
RELEASED_DAYS = (6, 7, 8)
OPEN_GATE = {
    "max_normalized_entropy": 1e6,
    "max_calibration_ratio": 1e6,
    "max_log_loss_ratio": 1e6,
    "min_incumbent_auc": 0,
    "max_incumbent_calibration_ratio": 1e6,
}


class LogState(msgspec.Struct):
    root: str
    files: dict[str, LogFile]
    arrival_days: dict[int, int]
    lineage: list[Model]
    etags: dict[str, str]


class ReleasedHistory(History):
    """From 785eb06d on, a chain with a registry counts rows. Others read one day's path a night."""

    def __init__(self, release, seed):
        super().__init__(seed)
        self.has_ranges = release in RELEASES[4:] and self.has_registry
        self.uncounted_files = {}
        """By path."""
        self.replaced_days = set()
        # Earlier releases identify a local file by its absolute path, which a test cannot restore.
        self.logs.root = ROOTS[0 if seed % 5 < 2 and release in RELEASES[3:] else -1]
        if not self.has_ranges:
            self.labels = ["label"]
        if release == "d092141" or (release == "f01f175" and "{date}" in (self.filter or "")):
            self.filter = None  # The release does not support it.

    def train_released_nights(self, python, platform_path):
        logs = self.logs
        logs.suffixes = [self.random.choice(logs.suffixes)]
        for self.day in RELEASED_DAYS:
            logs.append_days(self.day)
            logs.store_files(has_markers=False)
            base = self.lineage[-1]
            job, selected = self._create_released_job(base)
            Path("job.toml").write_bytes(msgspec.toml.encode(remove_nulls(job)))
            command = [python, "-P", "-m", "scatterfit", "train", "job.toml", "--json"]
            command += ["--date", str(get_date(self.day)), "--platform", platform_path]
            result = json.loads(subprocess.check_output(command))
            assert not self.has_registry or result["promotion"]["is_promoted"], result
            check_counts(result, {name: selected[name] - base.trained[name] for name in selected})
            trained = {name: base.trained[name] | selected[name] for name in self.labels}
            self.lineage.append(Model(result["run_id"], self.day, trained, (self.features,)))

    def _list_ambiguous_periods(self, base, selected):
        """Also the days of replaced files whose rows the release has not counted."""
        logs = self.logs
        listed = {f"{logs.root}/{name}" for name in logs.files}
        replaced = (file for path, file in self.uncounted_files.items() if path not in listed)
        self.replaced_days |= set(map(get_day, collect_rows(replaced)))
        rows = (row for row in selected["label"] if get_day(row) in self.replaced_days)
        return super()._list_ambiguous_periods(base, selected) | self._list_periods(rows)

    def _create_released_job(self, base):
        """Return the job, and the rows that it selects by label."""
        if self.has_ranges:
            job = self._create_job(base, None)
            job["data"]["train"] = job["data"]["train"][0]
            selected = {name: self._select_rows(name) for name in self.labels}
        else:
            path = f"{self.logs.root}/raw/dt="
            job = create_job(train=path + "{date-2}", holdout=path + "{date-1}", filter=self.filter)
            job["training"].pop("tune")
            rows = collect_rows(f for f in self.logs.files.values() if f.day == self.day - 2)
            selected = {"label": {row for row in rows if FILTERS[self.filter](row, True)}}
        if self.has_registry:
            return job | {"registry": OPEN_GATE}, selected
        return job | {"registry": None, "warm_start_run": base.run_id}, selected


def check_counts(result, new_rows):
    """The release must have trained the rows that the oracle assumes."""
    if "converted" in new_rows:
        immature_count = result["labels"]["converted"]["immature_row_count"]
        assert result["row_count"] - immature_count == len(new_rows["converted"]), result
        assert result["positive_count"] == sum(row % 3 == 2 for row in new_rows["label"]), result
    else:
        assert result["row_count"] == len(new_rows["label"]), result


def remove_nulls(table):
    items = ((key, value) for key, value in table.items() if value is not None)
    return {key: remove_nulls(value) if isinstance(value, dict) else value for key, value in items}


@contextmanager
def run_released_emulator(python):
    """Yield the path of its platform file."""
    Path("emulator.toml").write_text('latency = "none"\ncold_start_seconds = 0\nbucket_count = 1\n')
    command = [python, "-P", "-m", "scatterfit", "emulator", "--config", "emulator.toml"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            yield ".scatterfit/platform.toml"
        finally:
            process.terminate()


def record_history(release, python, seed):
    """Return the members of the archive: `SEED/store/KEY` and `SEED/logs.json`."""
    history = ReleasedHistory(release, seed)
    logs = history.logs
    with tempfile.TemporaryDirectory() as name, chdir(name), run_released_emulator(python) as path:
        logs.platform = platform = load_platform(Path(path))
        history.train_released_nights(python, path)
        members, etags = {}, {}
        for info in asyncio.run(Connection(platform).client.list_objects(Location(BUCKET, ""))):
            if info.key.startswith("logs/"):
                etags[info.key] = info.etag
            else:
                content = asyncio.run(Connection(platform).client.get(Location(BUCKET, info.key)))
                members[f"{seed}/store/{info.key}"] = content
    state = LogState(logs.root, logs.files, logs.arrival_days, history.lineage, etags)
    return members | {f"{seed}/logs.json": msgspec.json.encode(state)}


def restore_history(release, archived_seed, seed):
    """Return a history after its released nights. `seed` draws the nights that follow."""
    history = ReleasedHistory(release, archived_seed)
    logs = history.logs
    members = read_members(f"{release}-chains")
    client = Connection(history.platform).client
    for name, content in members.items():
        if (key := name.removeprefix(f"{archived_seed}/store/")) != name:
            asyncio.run(client.put(Location(BUCKET, key), content))
    state = msgspec.json.decode(members[f"{archived_seed}/logs.json"], type=LogState)
    logs.root, logs.files, logs.arrival_days, history.lineage, etags = astuple(state)
    # Another feature version hashes the same features differently.
    history.lineage = [model._replace(features=(release, [])) for model in history.lineage]
    history.day = logs.day_count = RELEASED_DAYS[-1]
    if not history.has_ranges:
        trained = history.lineage[-1].trained["label"]
        history.uncounted_files = {
            f"{logs.root}/{name}": file for name, file in logs.files.items() if file.rows & trained
        }
    history.random = logs.random = Random(seed)
    logs.store_files()
    objects = history.platform.store.objects
    for key, etag in etags.items():
        content, info = objects[Location(BUCKET, key)]
        objects[Location(BUCKET, key)] = content, info._replace(etag=etag)
    return history


def write_archive(release, python):
    path = Path(__file__).with_name(f"release-{release}-chains.tar.xz")
    with tarfile.open(path, "w:xz") as archive:
        for seed in ARCHIVED_SEEDS:
            for name, content in record_history(release, python, seed).items():
                member = tarfile.TarInfo(name)
                member.size = len(content)
                archive.addfile(member, io.BytesIO(content))


if __name__ == "__main__":
    write_archive(sys.argv[1], Path(sys.argv[2]).absolute())
