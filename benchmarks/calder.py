"""The Calder job on several machines. docs/results.md has the commands."""

import time

import msgspec

from benchmarks import machines
from benchmarks.calder_logs import SUFFIXES, LogLayout, estimate_row_count, generate_bucket
from scatterfit.emulator.daemon import STORE_DIRECTORY_NAME

FLEETS = {
    "planned": {},
    "fast": {"limits": {"deadline_seconds": 55}},
    "300": {"training": {"shard_count": 300}, "workers": {"count": 300, "memory_mb": 3008}},
}


def create_parser():
    parser, add_command, job_parsers = machines.create_parser(__doc__, create_job)
    configure = add_command("configure", write_configuration)
    machines.add_platform_options(configure)
    configure.add_argument("--input-gb", type=float, default=400)
    configure.add_argument("--holdout-row-count", type=int, default=2_000_000)
    configure.add_argument("--file-row-count", type=int, default=400_000)
    generate = add_command("generate", generate_share)
    machines.add_host_options(generate)
    generate.add_argument("--input-formats", nargs="+", choices=SUFFIXES, default=list(SUFFIXES))
    for job_parser in job_parsers:
        add = job_parser.add_argument
        add("--input-format", choices=SUFFIXES, default="parquet")
        add("--fleet", choices=FLEETS, default="planned")
        add("--parameter-count", type=int, default=50_000_000)
        add("--input-fraction", type=float, default=1.0, help="use only the first files")
    return parser


def load_layout(directory):
    return msgspec.json.decode((directory / "logs.json").read_bytes(), type=LogLayout)


def write_configuration(arguments):
    """Write platform.toml and logs.json."""
    layout = LogLayout(
        seed=arguments.seed,
        row_count=estimate_row_count(arguments.seed, arguments.input_gb * 1e9),
        holdout_row_count=arguments.holdout_row_count,
        file_row_count=arguments.file_row_count,
        buckets=machines.write_platform(arguments),
    )
    (arguments.directory / "logs.json").write_bytes(msgspec.json.encode(layout))
    print(f"{layout.row_count:,} rows in {len(layout.list_files(False)):,} files")


def generate_share(arguments):
    """Write this machine's missing logs into its buckets, and load them into the page cache."""
    layout = load_layout(arguments.directory)
    directory = arguments.emulator_directory / STORE_DIRECTORY_NAME
    for bucket in machines.select_host_buckets(arguments, layout.buckets):
        start_time = time.monotonic()
        byte_count = generate_bucket(layout, directory, bucket, arguments.input_formats)
        print(f"{bucket}: {byte_count / 1e9:.2f} GB in {time.monotonic() - start_time:.0f} s")


def create_job(arguments):
    layout = load_layout(arguments.directory)
    suffix = SUFFIXES[arguments.input_format]
    train, holdout = (
        [f"s3://{file.bucket}/{file.stem}{suffix}" for file in layout.list_files(is_holdout)]
        for is_holdout in (False, True)
    )
    train = train[: round(len(train) * arguments.input_fraction)]
    return {
        "name": "calder",
        "data": {"train": train, "holdout": holdout},
        "model": {"parameter_count": arguments.parameter_count},
        **FLEETS[arguments.fleet],
    }


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    parsed_arguments.function(parsed_arguments)
