"""Holdout loss of the default order against file order and against unsorted rows, as JSON lines.

python -m benchmarks.order.compare SOURCE [--layouts label campaign] [--format gzip] [--shards 1 8]

A source is `crosses`, `hidden` (the campaign is no column), `factorized`, `factorized-campaign`,
or `TRAIN,HOLDOUT,KEY` for real data. `unsorted_loss` is that of one file in time order with the
same shards, and `retained` is the gain over the base rate as a fraction of that with one shard.
"""

import argparse
import json
import logging
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
from isal import igzip

import scatterfit
from benchmarks.order.sources import generate_crosses, generate_factorized, load_real
from scatterfit.data.inspection import order_choice
from scatterfit.data.sampling import sampler as sampling

DAY_COUNT = 8
LAYOUTS = {
    "time": ("part", ()),
    "time-files": ("part-{day}", ()),
    "time-dates": ("dt=2026-03-0{day}/part", ()),
    "label": ("part", ("label",)),
    "label-descending": ("part", ("negated_label",)),
    "label-files": ("part-{rank}", ("label",)),
    "label-directories": ("label={label}/part-{day}", ()),
    "date-label-directories": ("dt=2026-03-0{day}/label={label}/part", ()),
    "label-date-directories": ("label={label}/dt=2026-03-0{day}/part", ()),
    "daily-label": ("2026-03-0{day}", ("label",)),
    "undated-daily-label": ("part-{day}", ("label",)),
    "campaign": ("part", ("campaign",)),
    "campaign-files": ("part-{rank}", ("campaign",)),
    "daily-campaign": ("2026-03-0{day}", ("campaign",)),
    "undated-daily-campaign": ("part-{day}", ("campaign",)),
    "label-campaign": ("part", ("label", "campaign")),
}
"""The path of a row's file, and the sort keys. `rank` numbers equal parts of the sorted rows."""


def write_table(table, path, file_format):
    path.parent.mkdir(parents=True, exist_ok=True)
    if file_format == "parquet":
        pq.write_table(table, path, row_group_size=100_000)
        return
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(table, sink, pyarrow.csv.WriteOptions(quoting_style="none"))
    text = sink.getvalue()
    path.write_bytes(igzip.compress(text, 1) if file_format == "gzip" else text)


def write_layout(source, layout, directory, file_format):
    template, keys = LAYOUTS[layout]
    labels = source.train["label"].to_numpy().astype(int)
    indices = np.arange(len(labels))
    values = {"label": labels, "negated_label": -labels, "campaign": source.campaigns}
    order = np.lexsort([indices, *(values[key] for key in reversed(keys))])
    parts = 1 + indices * DAY_COUNT // len(indices)
    columns = {"day": parts[order], "rank": parts, "label": labels[order]}
    used = {name: column for name, column in columns.items() if f"{{{name}}}" in template}
    codes = sum((column * 10**rank for rank, column in enumerate(used.values())), 0 * indices)
    for code, first in zip(*np.unique(codes, return_index=True), strict=True):
        name = template.format(**{name: column[first] for name, column in used.items()})
        write_table(source.train.take(order[codes == code]), directory / name, file_format)


def load_source(arguments):
    settings = (arguments.seed, arguments.rows, arguments.click_rate, arguments.drift)
    if arguments.source in ("crosses", "hidden"):
        return generate_crosses(*settings, has_campaign_column=arguments.source == "crosses")
    if arguments.source.startswith("factorized"):
        return generate_factorized(*settings, arguments.source.partition("-")[2] or "time")
    return load_real(*arguments.source.split(","))


def compare_orders(arguments, directory):
    source = load_source(arguments)
    write_table(source.holdout, directory / "holdout", arguments.format)

    def create_job(layout, shard_count=1, **settings):
        data = {"train": str(directory / layout), "holdout": str(directory / "holdout")}
        data |= {"numeric": source.numeric, "categorical": source.categorical, **settings}
        return {"data": data, "training": {"shard_count": shard_count}}

    def compute_loss(*job_arguments, **settings):
        try:
            return scatterfit.train_reference(
                create_job(*job_arguments, **settings)
            ).metrics.log_loss
        except scatterfit.errors.ScatterfitError:
            return float("inf")

    for layout in {"time", *arguments.layouts}:
        write_layout(source, layout, directory / layout, arguments.format)
    rate = source.holdout["label"].to_numpy().mean()
    base_loss = -rate * np.log(rate) - (1 - rate) * np.log(1 - rate)
    unsorted = {
        count: compute_loss("time", count, shuffle=False) for count in {1, *arguments.shards}
    }
    for layout in arguments.layouts:
        order = scatterfit.plan(create_job(layout)).row_order
        for count in arguments.shards:
            loss = compute_loss(layout, count)
            file_order_loss = compute_loss(layout, count, shuffle=False)
            result = {
                "layout": layout,
                "shards": count,
                "loss": round(loss, 5),
                "unsorted_loss": round(unsorted[count], 5),
                "excess_percent": round(100 * (loss / unsorted[count] - 1), 2),
                "retained": round((base_loss - loss) / (base_loss - unsorted[1]), 3),
                "file_order_retained": round(
                    (base_loss - file_order_loss) / (base_loss - unsorted[1]), 3
                ),
                "order": order,
            }
            print(json.dumps(result), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--format", choices=["text", "gzip", "parquet"], default="text")
    parser.add_argument("--shards", nargs="+", type=int, default=[1, 8])
    parser.add_argument("--rows", type=int, default=600_000)
    parser.add_argument("--click-rate", type=float, default=0.03)
    parser.add_argument("--drift", type=float, default=0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ranges", action="store_true", help="mix as if the input were large")
    arguments = parser.parse_args()
    if arguments.ranges:
        order_choice.MAX_RESIDENT_SIZE = sampling.SMALL_INPUT_SIZE = 0
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as directory:
        compare_orders(arguments, Path(directory))


if __name__ == "__main__":
    main()
