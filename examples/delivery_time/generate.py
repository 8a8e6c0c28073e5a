"""Writes generated deliveries to data/. The noise alone gives an RMSE of 3 minutes."""

import argparse
import csv
from pathlib import Path

import numpy as np

COLUMNS = ["minutes", "distance_km", "item_count", "hour", "restaurant", "courier"]
RESTAURANT_COUNT = 2000
COURIER_COUNT = 500


def generate_rows(row_count):
    random = np.random.default_rng(0)
    restaurants = random.zipf(1.2, row_count) % RESTAURANT_COUNT
    couriers = random.integers(COURIER_COUNT, size=row_count)
    distances = random.gamma(3, 1, row_count).round(2)
    item_counts = 1 + random.poisson(2, row_count)
    hours = random.integers(10, 23, row_count)
    preparation = random.uniform(5, 25, RESTAURANT_COUNT)[restaurants] + item_counts
    pace = random.uniform(2, 5, COURIER_COUNT)[couriers] * np.where(abs(hours - 18) <= 1, 1.4, 1)
    minutes = (preparation + distances * pace + random.normal(0, 3, row_count)).round(1)
    columns = (minutes, distances, item_counts, hours, restaurants, couriers)
    return list(zip(*(column.tolist() for column in columns), strict=True))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--row-count", type=int, default=500_000)
    row_count = parser.parse_args().row_count
    rows = generate_rows(row_count + row_count // 10)
    directory = Path(__file__).with_name("data")
    directory.mkdir(exist_ok=True)
    for name, part in (("train.csv", rows[:row_count]), ("holdout.csv", rows[row_count:])):
        with (directory / name).open("w", newline="") as file:
            csv.writer(file).writerows([COLUMNS, *part])


if __name__ == "__main__":
    main()
