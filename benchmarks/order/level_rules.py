"""Simulates the forecast of a chain's level on noisy daily levels, and prints a Markdown table.

    python -m benchmarks.order.level_rules [--noise 0.02]

Each cell has the root mean square and the mean of the largest calibration error on the next day,
from the third to the fifth week, over chains that start on every weekday.
"""

import argparse
import datetime

import numpy as np

from scatterfit.nightly.level_forecast import forecast_level_ratio

DAYS = np.arange(36)
FIRST_MEASURED_DAY = 14


def draw_shapes(random):
    """Return the true level of each day, by the name of the shape."""
    weekly = 1 + 0.25 * ((DAYS + random.integers(7)) % 7 >= 5)
    day = random.integers(1, len(DAYS))
    step = 1 + 0.25 * (day <= DAYS)
    return {
        "constant": 1.0**DAYS,
        "weekends": weekly,
        "sine": 1 + 0.25 * np.sin(2 * np.pi * (DAYS / 7 + random.random())),
        "trend": 0.97**DAYS,
        "step": step,
        "sale": 1 + 0.25 * (day == DAYS),
        "noisy days": random.lognormal(0, 0.1, len(DAYS)),
        "weekends and trend": weekly * 0.97**DAYS,
        "weekends and step": weekly * step,
    }


def simulate_chain(levels, noise, random):
    """Return the errors without and with the forecast. `noise` is that of one day's level."""
    dates = [datetime.date(2026, 3, 2) + datetime.timedelta(day) for day in DAYS.tolist()]
    measured = levels * random.lognormal(0, noise, len(DAYS))
    changes = list(zip(dates[1:], (measured[1:] / measured[:-1]).tolist(), strict=True))
    days = DAYS[FIRST_MEASURED_DAY - 1 : -1]
    ratios = [forecast_level_ratio(dict(changes[: day - 1]), dates[day], 1) or 1 for day in days]
    calibrations = measured[days] / levels[days + 1]
    return np.array([calibrations, calibrations * ratios]) - 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--noise", type=float, default=0.02)
    parser.add_argument("--chain-count", type=int, default=200)
    arguments = parser.parse_args()
    random = np.random.default_rng(0)
    shapes = [draw_shapes(random) for _ in range(arguments.chain_count)]
    print("| Levels | Last day | Forecast |\n| --- | --- | --- |")
    for name in shapes[0]:
        errors = np.abs([simulate_chain(shape[name], arguments.noise, random) for shape in shapes])
        cells = zip(np.sqrt((errors**2).mean((0, 2))), errors.max(2).mean(0), strict=True)
        print(f"| {name} |", " | ".join(f"{rms:.1%}, {top:.1%}" for rms, top in cells), "|")


if __name__ == "__main__":
    main()
