"""Simulates forecasts of the level of a label whose last closed day is 8 days old.

    python -m benchmarks.order.delayed_level_rules [--noise 0.03]

A cell has the root mean square error in logits with 7 to 13 closed days, and with 21 to 27.
"""

import argparse

import numpy as np

from scatterfit.models.evaluation.offset_forecast import DayOffset, forecast_offset

LAG_DAY_COUNT = 8
DAYS = np.arange(28 + LAG_DAY_COUNT)
SHAPES = {
    "Constant": lambda _: 0 * DAYS,
    "Weekday effects of 3.5%": lambda random: random.normal(0, 0.035, 7)[DAYS % 7],
    "Weekends of 25%": lambda random: -0.25 * ((DAYS + random.integers(7)) % 7 > 4),
    "A daily fall of 1%": lambda _: -0.01 * DAYS,
    "A step of 25% in the second week": lambda random: 0.25 * (random.integers(7, 14) <= DAYS),
    "Independent days of 10%": lambda random: random.normal(0, 0.1, len(DAYS)),
}


def measure_errors(draw_levels, noise, day_counts):
    errors = []
    for random in map(np.random.default_rng, range(40)):
        levels = draw_levels(random)
        values = levels + random.normal(0, noise, len(DAYS))
        for count in day_counts:
            offsets = {
                day: DayOffset(values[day], noise * noise, values[day]) for day in range(count)
            }
            day = count - 1 + LAG_DAY_COUNT
            week = values[count - 7 : count]
            errors.append([week[-1], week.mean(), forecast_offset(offsets, day)] - levels[day])
    return np.sqrt(np.mean(np.square(errors), axis=0))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--noise", type=float, default=0.03)
    noise = parser.parse_args().noise
    print("| Levels | Last day | Last week | Forecast |")
    for name, shape in SHAPES.items():
        columns = (measure_errors(shape, noise, range(start, start + 7)) for start in (7, 21))
        print(f"| {name} |", *(f"{a:.1%}, {b:.1%} |" for a, b in zip(*columns, strict=True)))
