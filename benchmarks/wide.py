"""The wide job on several machines. Its commands are those of `benchmarks.fortnight`."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmarks.fortnight import StreamBenchmark, StreamLayout
from scatterfit.core.concurrency import get_core_count
from scatterfit.synthetic.wide.files import create_job, list_table_files, write_table_file
from scatterfit.synthetic.wide.workload import WideWorkload


class WideLayout(StreamLayout, frozen=True, kw_only=True):
    workload: WideWorkload

    @property
    def key_prefix(self) -> str:
        return f"wide-{super().key_prefix}"


class WideBenchmark(StreamBenchmark):
    name = "wide"
    layout_type = WideLayout
    workload_type = WideWorkload
    row_count = 14_000_000_000
    parameter_count = 4_000_000_000
    deadline_seconds = 1200

    def write_files(self, layout, directory, share):
        """The files of the two tables alternate buckets too."""
        bucket_index, bucket_count = share
        with ThreadPoolExecutor(get_core_count()) as executor:
            write_file = partial(write_table_file, layout.workload, directory=directory)
            files = list_table_files(layout.workload)[bucket_index::bucket_count]
            list(executor.map(write_file, files))
        return super().write_files(layout, directory, share)

    def create_example_job(self):
        return create_job()

    def create_job(self, arguments):
        """A table with fewer files than there are buckets is only in some of them."""
        job = super().create_job(arguments)
        layout = self.load_layout(arguments.directory)
        files = list_table_files(layout.workload)
        for lookup in job["data"]["lookups"].values():
            name = lookup["input"][0].rpartition("/")[2]
            indices = {i % len(layout.buckets) for i, f in enumerate(files) if f.table_name == name}
            lookup["input"] = [lookup["input"][index] for index in sorted(indices)]
        return job


if __name__ == "__main__":
    parsed_arguments = WideBenchmark().create_parser(__doc__).parse_args()
    parsed_arguments.function(parsed_arguments)
