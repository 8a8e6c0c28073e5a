"""Measure JSON decoders on one core, on generated click events of about 740 bytes.

Run `python -m benchmarks.json_decoders`. The decoders are timed alternately, on a file of the
size that Amazon Data Firehose writes, with a worker's allocator.
"""

import argparse
import io
import json
import secrets
import uuid
from functools import partial

import msgspec
import pyarrow as pa
import pyarrow.json
from isal import igzip
from scatterfit.data.inspection.detection import detect_schema

from benchmarks.text_parsers import print_row_times
from scatterfit.config.data import DataConfig
from scatterfit.core.memory import retain_freed_memory
from scatterfit.data.features.columns import get_columns
from scatterfit.data.formats.text.factory import create_parser
from scatterfit.synthetic.logs import generate_text
from scatterfit.synthetic.workload import Workload

NAMES = ["label", *DataConfig(train=()).list_field_names()]
USER_AGENT = "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/126.0"


def generate_events(row_count):
    text = generate_text(Workload(seed=secrets.randbits(31)), 0, row_count, row_count)
    for index, line in enumerate(bytes(text).decode().splitlines()):
        pairs = [pair for pair in zip(NAMES, line.split("\t"), strict=True) if pair[1]]
        row = {name: value if name.startswith("C") else int(value) for name, value in pairs}
        request = {"id": str(uuid.uuid4()), "time": 1767225600.25 + index, "agent": USER_AGENT}
        yield row | {"request": request, "flags": [index % 7, True]}


def nest_categories(event):
    categories = {name: value for name, value in event.items() if name.startswith("C")}
    return {name: event[name] for name in event if name not in categories} | {"ad": categories}


def encode_events(events):
    return "".join(json.dumps(event) + "\n" for event in events).encode()


def parse_file(text, config):
    """Everything that a worker does for one file between inflating and training."""
    schema = detect_schema(text, "", config, is_prediction=False)
    parser = create_parser("", schema, config, get_columns(config))
    return parser.parse_text(text, len(text), True)[0]


def decode_with_pyarrow(text):
    schema = pa.schema((name, "string" if name[0] == "C" else "int64") for name in NAMES)
    return pyarrow.json.read_json(
        io.BytesIO(text),
        pyarrow.json.ReadOptions(use_threads=False),
        pyarrow.json.ParseOptions(explicit_schema=schema, unexpected_field_behavior="ignore"),
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=7000)
    parser.add_argument("--repeat-count", type=int, default=21)
    row_count, repeat_count = vars(parser.parse_args()).values()
    retain_freed_memory()
    events = list(generate_events(row_count))
    text = encode_events(events)
    flat = DataConfig(train=(), numeric=tuple(NAMES[1:14]), categorical=tuple(NAMES[14:]))
    nested = msgspec.structs.replace(flat, categorical=tuple(f"ad.{key}" for key in NAMES[14:]))
    row_type = msgspec.defstruct("Row", [(name, object, None) for name in NAMES])
    jobs = {
        "scatterfit, with hashing": partial(parse_file, text, flat),
        "the same with nested keys": partial(
            parse_file, encode_events(map(nest_categories, events)), nested
        ),
        "pyarrow.json with declared types, without hashing": partial(decode_with_pyarrow, text),
        "msgspec to Python objects only": partial(
            msgspec.json.Decoder(row_type).decode_lines, text
        ),
        "inflating with isal": partial(igzip.decompress, igzip.compress(text)),
    }
    flat_rows, nested_rows, *_ = (run() for run in jobs.values())
    assert (flat_rows.hashes == nested_rows.hashes).all()
    print(f"{len(text) / row_count:.0f} bytes per row")
    print_row_times(jobs, row_count, repeat_count)


if __name__ == "__main__":
    main()
