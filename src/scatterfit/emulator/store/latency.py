"""Draws the latency of each request from the measured distribution of S3."""

import random

from scatterfit.core.latency import (
    NEW_CONNECTION_SECONDS,
    READ_QUANTILES_MS,
    WRITE_QUANTILES_MS,
    interpolate_quantile,
)
from scatterfit.emulator.store.settings import StoreSettings


def draw_latency_seconds(
    settings: StoreSettings, is_read: bool, generator: random.Random, needs_handshake: bool = False
) -> float:
    """Return the latency of one request, excluding its transfer time."""
    if settings.latency_profile is None:
        return 0.0
    quantiles = (READ_QUANTILES_MS if is_read else WRITE_QUANTILES_MS)[settings.latency_profile]
    seconds = interpolate_quantile(quantiles, generator.random()) / 1000
    if needs_handshake:
        seconds += NEW_CONNECTION_SECONDS
    return seconds * settings.latency_scale
