"""A small log with weights and segments, and exports that are trained on it."""

import asyncio
from pathlib import Path

import numpy as np
import pandas as pd

import scatterfit
from scatterfit.models.serving import export, table_shards
from scatterfit.service.connection import Connection
from scatterfit.storage.interface import Location

BUCKET = "scatterfit-1"
DATA = {"numeric": ["price"], "categorical": ["ad", "site"]}


def generate_rows(row_count, seed=0):
    random = np.random.default_rng(seed)
    rows = pd.DataFrame(
        {
            "id": (seed << 32) + np.arange(row_count),
            "price": random.integers(1, 500, row_count) / 4,
            "ad": random.zipf(1.5, row_count) % 30,
            "site": random.choice(["a.com", "b.org", "c.net"], row_count),
            "weight": random.choice([0, 0.5, 1, 2], row_count),
        }
    )
    rows["label"] = (random.random(row_count) < 0.1 + 0.3 * (rows.ad % 2)).astype(int)
    return rows


def export_model(directory, data=None, model=None, seed=0):
    job = {
        "data": {"train": generate_rows(4000, seed), **DATA, **(data or {})},
        "model": {"parameter_count": 8000} if model is None else model,
        "training": {"tune": False},
    }
    scatterfit.train_reference(job, directory)
    return scatterfit.load_model(directory, trust_code=True)


def upload_files(platform, paths, prefix):
    """Copy `paths` to the directory `prefix` of `BUCKET`, and return its URL."""
    client = Connection(platform).client
    for path in map(Path, paths):
        asyncio.run(client.put(Location(BUCKET, f"{prefix}/{path.name}"), path.read_bytes()))
    return f"s3://{BUCKET}/{prefix}"


def force_table_shards(monkeypatch):
    monkeypatch.setattr(export, "MAX_UNSHARDED_PARAMETER_COUNT", 1000)
    monkeypatch.setattr(table_shards, "SHARD_PARAMETER_COUNT", 3000)
