"""Compares the quality of this checkout's models with that of another checkout's defaults.

    CASES=truth=streams+cubic+segments,row_count=32000000,seed=1+2
    python -m benchmarks.quality.bar DIRECTORY --name baseline --python OLD/.venv/bin/python \\
        --common $CASES "" shard_count=1 shard_count=1,type=fm,factor_scale=0.5+1+2
    python -m benchmarks.quality.bar DIRECTORY --name new --common $CASES ""

Each argument after the options is a grid of the settings of `benchmarks.quality.trial`, in which
`+` separates values. `DIRECTORY` keeps the labels and all results, so no trial runs twice under one
name. The report compares every result with the defaults of the name `baseline` on the same rows.
The deep gain is the difference between that name's best `fm` and best `deepfm` on one shard.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.deepfm.retained_gain import expand_grid
from benchmarks.quality.truths import SOURCES

BASELINE_NAME = "baseline"
CASE_DEFAULTS = {"truth": "streams", "row_count": 32_000_000, "seed": 0}
MIN_RETAINED_IMPROVEMENT = 0.995
MIN_SEGMENT_IMPROVEMENT = 0.975
MAX_CALIBRATION_INCREASE = 0.01
MAX_SEGMENT_CALIBRATION_INCREASE = 0.03
MAX_LOST_DEEP_GAIN = 0.03

Result = dict[str, Any]


class HeadComparison(NamedTuple):
    """An increase is that of the calibration's distance from 1. The worst segment counts."""

    retained_improvement: float
    segment_improvement: float
    calibration_increase: float
    segment_calibration_increase: float

    def list_misses(self) -> list[str]:
        is_missed = {
            "improvement": self.retained_improvement < MIN_RETAINED_IMPROVEMENT,
            "segment": self.segment_improvement < MIN_SEGMENT_IMPROVEMENT,
            "calibration": self.calibration_increase > MAX_CALIBRATION_INCREASE,
            "segment calibration": (
                self.segment_calibration_increase > MAX_SEGMENT_CALIBRATION_INCREASE
            ),
        }
        return [name for name in is_missed if is_missed[name]]


def compare_head(head: Result, baseline: Result) -> HeadComparison:
    def compare_scores(scores: Result, base: Result) -> tuple[float, float]:
        increase = abs(scores["calibration"] - 1) - abs(base["calibration"] - 1)
        return scores["improvement"] / base["improvement"], increase

    retained, increase = compare_scores(head, baseline)
    segments = [compare_scores(head["segments"][k], v) for k, v in baseline["segments"].items()]
    ratios, increases = zip(*segments, strict=True)
    return HeadComparison(retained, min(ratios), increase, max(increases))


def get_case(result: Result) -> tuple[Any, ...]:
    return tuple(result["settings"][key] for key in CASE_DEFAULTS)


def get_changes(result: Result) -> dict[str, Any]:
    return {key: value for key, value in result["settings"].items() if key not in CASE_DEFAULTS}


def get_click_loss(result: Result) -> float:
    return result["heads"][0]["excess_loss"]


def compute_deep_gain(baselines: list[Result]) -> float | None:
    sequential = [result for result in baselines if result["shard_count"] == 1]
    losses = [
        [get_click_loss(r) for r in sequential if r["settings"].get("type", "deepfm") == name]
        for name in ("fm", "deepfm")
    ]
    return min(losses[0]) - min(losses[1]) if all(losses) else None


def describe_result(result: Result, baselines: list[Result]) -> str:
    changes = get_changes(result)
    text = " ".join([*map(str, get_case(result)), result["name"]])
    text += "".join(f" {key}={value}" for key, value in changes.items())
    text += f" | {result['shard_count']}x{result['round_count']}"
    text += f" rate {result['negative_sampling_rate']:.3g} {result['cpu_seconds']}s"
    text += f" loss {get_click_loss(result):.3f}"
    type_keys = {key: changes[key] for key in changes.keys() & {"type"}}
    baseline = next((other for other in baselines if get_changes(other) == type_keys), None)
    if baseline is None or baseline is result:
        return text + f" improvement {result['heads'][0]['improvement']:.2f}"
    misses = []
    for index, heads in enumerate(zip(result["heads"], baseline["heads"], strict=True)):
        comparison = compare_head(*heads)
        text += " | {:.2%} {:.1%} {:+.3f} {:+.3f}".format(*comparison)
        misses += [f"{name} {index}" for name in comparison.list_misses()]
    if not type_keys and (deep_gain := compute_deep_gain(baselines)):
        lost_gain = (get_click_loss(result) - get_click_loss(baseline)) / deep_gain
        text += f" | deep {-100 * lost_gain:+.1f}"
        misses += ["deep gain"] * bool(lost_gain > MAX_LOST_DEEP_GAIN)
    return text + (f" | MISSED {', '.join(misses)}" if misses else " | met")


def load_results(directory: Path) -> list[Result]:
    path = directory / "results.jsonl"
    return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []


def run_trial(arguments: argparse.Namespace, settings: dict[str, Any]) -> None:
    results = load_results(arguments.directory)
    if any((r["name"], r["settings"]) == (arguments.name, settings) for r in results):
        return
    command = [arguments.python, "-m", "benchmarks.quality.trial", str(arguments.directory)]
    command += [json.dumps(settings), str(arguments.thread_count)]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=False)
    if output.returncode:
        print(f"the trial {settings} exited with status {output.returncode}", file=sys.stderr)
        return
    result = {"name": arguments.name, "settings": settings} | json.loads(output.stdout)
    with (arguments.directory / "results.jsonl").open("a") as file:
        file.write(json.dumps(result) + "\n")


def print_report(directory: Path, pattern: str) -> None:
    results = sorted(load_results(directory), key=get_case)
    print("Each head: retained improvement, its worst segment, and both increases in calibration.")
    baselines = [result for result in results if result["name"] == BASELINE_NAME]
    for result in results:
        line = describe_result(result, [b for b in baselines if get_case(b) == get_case(result)])
        if re.search(pattern, line):
            print(line)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("grids", nargs="*")
    parser.add_argument("--common", default="", help="settings of all grids")
    parser.add_argument("--name", default="new", help="stands for the interpreter's code")
    parser.add_argument("--python", default=sys.executable)
    parser.add_argument("--process-count", type=int, default=1)
    parser.add_argument("--thread-count", type=int, default=1, help="of each process")
    parser.add_argument("--filter", default="", help="a pattern that the reported lines contain")
    arguments = parser.parse_intermixed_args()
    grids = (expand_grid(f"{arguments.common},{text}") for text in arguments.grids)
    trials = [CASE_DEFAULTS | settings for grid in grids for settings in grid]
    arguments.directory.mkdir(parents=True, exist_ok=True)
    for case in {tuple(settings[key] for key in CASE_DEFAULTS) for settings in trials}:
        thread_count = arguments.process_count * arguments.thread_count
        SOURCES[case[0]](*case).load_labels(arguments.directory, thread_count)
    with ThreadPoolExecutor(arguments.process_count) as executor:
        list(executor.map(partial(run_trial, arguments), trials))
    print_report(arguments.directory, arguments.filter)


if __name__ == "__main__":
    main()
