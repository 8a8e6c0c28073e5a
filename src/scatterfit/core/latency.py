"""Request latency from Lambda to S3 for 1 KB objects (hpides/skyrise, arXiv 2501.07771)."""

import bisect
import math

PROBABILITIES = (0, 0.05, 0.25, 0.5, 0.75, 0.9, 0.95, 0.99, 0.999, 0.9999, 0.99999, 0.999999)
READ_QUANTILES_MS = {
    "standard": (11.4, 15.1, 18.1, 27.0, 40.8, 57.9, 72.5, 103, 173, 276, 869, 10_050),
    "express": (3.9, 4.3, 4.6, 4.8, 5.0, 5.3, 5.5, 5.9, 46, 72, 127, 523),
}
WRITE_QUANTILES_MS = {
    "standard": (18.6, 24.0, 28.3, 41.4, 57.1, 77.3, 91.8, 125, 210, 401, 1288, 5213),
    "express": (6.1, 6.7, 7.0, 7.3, 7.6, 7.9, 8.1, 8.8, 49, 81, 131, 6606),
}
NEW_CONNECTION_SECONDS = 0.02
"""The TCP and TLS handshakes, which the quantiles are taken to exclude. This figure is assumed."""
MAX_CONNECTION_REQUEST_COUNT = 100
CONNECTION_IDLE_SECONDS = 5.0
"""Users report that S3 closes a connection after 100 requests, or after 5 to 20 idle seconds."""
_TAIL_EXPONENTS = [-math.log1p(-probability) for probability in PROBABILITIES]


def interpolate_quantile(quantiles: tuple[float, ...], probability: float) -> float:
    """Return the quantile at `probability` in [0, 1), assuming exponential decay between points."""
    exponent = min(-math.log1p(-probability), _TAIL_EXPONENTS[-1])
    index = max(bisect.bisect_left(_TAIL_EXPONENTS, exponent), 1)
    low, high = _TAIL_EXPONENTS[index - 1 : index + 1]
    fraction = (exponent - low) / (high - low)
    return quantiles[index - 1] + fraction * (quantiles[index] - quantiles[index - 1])


class ConnectionState:
    """Tells which requests of one connection would need a new connection to S3."""

    def __init__(self) -> None:
        self._request_count = 0
        self._idle_since = -math.inf

    def start_request(self, now: float) -> bool:
        """Return whether a request at the time `now` must wait for the handshakes."""
        is_new = (
            self._request_count == MAX_CONNECTION_REQUEST_COUNT
            or now - self._idle_since > CONNECTION_IDLE_SECONDS
        )
        self._request_count = 1 if is_new else self._request_count + 1
        return is_new

    def finish_request(self, now: float) -> None:
        self._idle_since = now
