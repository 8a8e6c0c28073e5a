"""The fortnight job on several machines. docs/results.md has the commands."""

import json
import tempfile
import time
import tomllib
from pathlib import Path

import msgspec

from benchmarks import machines
from benchmarks.fortnight_logs import write_share
from scatterfit.emulator.daemon import STORE_DIRECTORY_NAME
from scatterfit.emulator.store import link_file
from scatterfit.storage.interface import Location
from scatterfit.synthetic.streams.example_job import JOB_TEXT
from scatterfit.synthetic.streams.workload import StreamWorkload


class StreamLayout(msgspec.Struct, frozen=True, kw_only=True):
    """All workers read the same hours in a round, so consecutive files alternate buckets."""

    workload: StreamWorkload
    holdout_row_count: int
    buckets: list[str]

    def list_urls(self, name: str) -> list[str]:
        return [f"s3://{bucket}/{self.key_prefix}/{name}" for bucket in self.buckets]

    @property
    def key_prefix(self) -> str:
        return f"{self.workload.seed}-{self.workload.row_count}"


class StreamBenchmark:
    """The commands for one workload of streams."""

    name = "fortnight"
    layout_type = StreamLayout
    workload_type = StreamWorkload
    row_count = 5_000_000_000
    parameter_count = 1_000_000_000
    deadline_seconds = 900

    def create_parser(self, description):
        parser, add_command, job_parsers = machines.create_parser(description, self.create_job)
        parser.set_defaults(input_format="parquet", fleet="planned")
        configure = add_command("configure", self.write_configuration)
        machines.add_platform_options(configure)
        configure.add_argument("--row-count", type=int, default=self.row_count)
        configure.add_argument("--holdout-row-count", type=int, default=2_000_000)
        machines.add_host_options(add_command("generate", self.generate_share))
        for job_parser in job_parsers:
            job_parser.add_argument("--parameter-count", type=int, default=self.parameter_count)
        return parser

    def load_layout(self, directory):
        return msgspec.json.decode((directory / "streams.json").read_bytes(), type=self.layout_type)

    def write_configuration(self, arguments):
        """Write platform.toml and streams.json."""
        layout = self.layout_type(
            workload=self.workload_type(row_count=arguments.row_count, seed=arguments.seed),
            holdout_row_count=arguments.holdout_row_count,
            buckets=machines.write_platform(arguments),
        )
        (arguments.directory / "streams.json").write_bytes(msgspec.json.encode(layout))

    def generate_share(self, arguments):
        """Write this machine's files into its buckets, and print their share of the true counts."""
        layout = self.load_layout(arguments.directory)
        store_directory = arguments.emulator_directory / STORE_DIRECTORY_NAME
        store_directory.mkdir(parents=True, exist_ok=True)
        for bucket in machines.select_host_buckets(arguments, layout.buckets):
            start_time = time.monotonic()
            share = layout.buckets.index(bucket), len(layout.buckets)
            with tempfile.TemporaryDirectory(dir=arguments.emulator_directory) as name:
                counts = self.write_files(layout, Path(name), share)
                for path in filter(Path.is_file, Path(name).rglob("*")):
                    key = f"{layout.key_prefix}/{path.relative_to(name)}"
                    link_file(store_directory, Location(bucket, key), path)
                    counts["byte_count"] += path.stat().st_size
            print(json.dumps(dict(counts, seconds=round(time.monotonic() - start_time))))

    def write_files(self, layout, directory, share):
        """`share` is a bucket's index and the bucket count. Return the true counts."""
        return write_share(layout.workload, directory, layout.holdout_row_count, *share)

    def create_example_job(self):
        return tomllib.loads(JOB_TEXT)

    def create_job(self, arguments):
        layout = self.load_layout(arguments.directory)
        job = self.create_example_job()
        data = job["data"]
        data["train"] = layout.list_urls("impressions")
        data["holdout"] = layout.list_urls("holdout.parquet")[0]
        for table in (*data["events"].values(), *data.get("lookups", {}).values()):
            table["input"] = layout.list_urls(Path(table["input"]).name)
        job["model"]["parameter_count"] = arguments.parameter_count
        return job | {"name": self.name, "limits": {"deadline_seconds": self.deadline_seconds}}


if __name__ == "__main__":
    parsed_arguments = StreamBenchmark().create_parser(__doc__).parse_args()
    parsed_arguments.function(parsed_arguments)
