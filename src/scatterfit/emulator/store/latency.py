"""Draws the latency of each request from the measured distribution of S3."""

import random

from scatterfit.core.latency import READ_QUANTILES_MS, WRITE_QUANTILES_MS, interpolate_quantile
from scatterfit.emulator.store.settings import StoreSettings


def draw_latency_seconds(settings: StoreSettings, is_read: bool, generator: random.Random) -> float:
    """Return the latency of one request, excluding its transfer time."""
    if settings.latency_profile is None:
        return 0.0
    quantiles = (READ_QUANTILES_MS if is_read else WRITE_QUANTILES_MS)[settings.latency_profile]
    return interpolate_quantile(quantiles, generator.random()) * settings.latency_scale / 1000
