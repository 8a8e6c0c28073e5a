"""Fills a store with exports of several shapes, and with runs that end between checkpoints.

As a script, it archives that store. The interpreter's release then is the writer:

    python -m tests.released.model_store tests/released/release-4f0fb5a4-models.tar.xz
"""

import asyncio
import json
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from msgspec.structs import replace

import scatterfit
from scatterfit.config.faults import FaultRule
from scatterfit.emulator.launcher import open_local_emulator
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location
from tests.released.sample_store import EMULATOR, stall_and_download
from tests.released.stream_store import (
    UNFINISHED_VERSION,
    hash_versions,
    submit_with_checkpoints,
    write_archive,
)

DATA = {
    "train": "s3://scatterfit-0/logs/rows.parquet",
    "numeric": ["price"],
    "categorical": ["user", "item", "site", "tags"],
}
TRAINING = {"shard_count": 3, "round_count": 6, "epoch_count": 1, "tune": False}
SAMPLED_TRAINING = TRAINING | {"negative_sampling_rate": 0.4}
JOBS = {
    "deepfm-sampled": {
        "model": {"type": "deepfm", "parameter_count": 4000},
        "training": SAMPLED_TRAINING,
        "workers": {"count": 1, "update": "working-sets"},
    },
    "deepfm-odd-widths": {
        "model": {
            "type": "deepfm",
            "parameter_count": 3000,
            "rank": 5,
            "arguments": {"hidden_widths": [19, 7, 3]},
        },
        "training": TRAINING | {"encoding": "float32"},
        "workers": {"count": 1},
    },
    # Above 2**17 hash buckets, payloads omit rows and values are bfloat16.
    "fm-sparsified": {
        "model": {"type": "fm", "parameter_count": 700_000, "rank": 4},
        "training": SAMPLED_TRAINING,
        "workers": {"count": 1, "update": "working-sets"},
    },
}
EXPORTED_NAMES = ("deepfm-sampled", "deepfm-odd-widths")


def generate_rows(row_count):
    """The rows are the same with every NumPy, which `RandomState` guarantees."""
    random = np.random.RandomState(7)
    item = random.randint(40, size=row_count)
    return pd.DataFrame(
        {
            "label": (random.rand(row_count) < 0.03 + item / 150).astype(int),
            "price": random.exponential(10, row_count).round(2),
            "user": random.zipf(1.5, row_count) % 500,
            "item": item,
            "site": random.choice(["a", "b", "c"], row_count),
            "tags": [
                random.randint(30, size=n).tolist() for n in random.randint(5, size=row_count)
            ],
        }
    )


def write_model_store(directory):
    """Write `store/BUCKET/KEY`, `exports/NAME/`, and `expected.json` with the release's values."""
    key = f"/versions/{UNFINISHED_VERSION + 1:04}"
    config = replace(EMULATOR, rules=(FaultRule(fault="internal_error", key=key, count=0),))
    expected = {"predictions": {}, "version_hashes": {}}
    with (
        tempfile.TemporaryDirectory() as emulator_directory,
        open_local_emulator(Path(emulator_directory), config) as platform,
    ):
        content = generate_rows(9000).to_parquet(index=False)
        location = Location("scatterfit-0", "logs/rows.parquet")
        asyncio.run(Connection(platform).client.put(location, content))
        for name, tables in JOBS.items():
            job = tables | {"name": name, "data": DATA}
            if name in EXPORTED_NAMES:
                scatterfit.train_reference(job, directory / "exports" / name, platform=platform)
                model = scatterfit.load_model(directory / "exports" / name)
                expected["predictions"][name] = model.predict(generate_rows(300)).tolist()
            run_id = submit_with_checkpoints(scatterfit.load_job(job), platform)
            expected["version_hashes"][run_id] = hash_versions(run_id, UNFINISHED_VERSION, platform)
            asyncio.run(stall_and_download(Connection(platform), run_id, directory / "store"))
    (directory / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    write_archive(sys.argv[1], write_model_store)
