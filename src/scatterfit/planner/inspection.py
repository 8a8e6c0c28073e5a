"""The client's time before a run starts. It is estimated, since the shard count depends on it."""

from scatterfit.planner.inputs import InputProfile

# Wall times on the calibration machine, for logs in the store.
START_SECONDS = 1.0
SECONDS_PER_FILE = 0.25e-3
SAMPLING_SECONDS = 5.0
"""To sample and tune."""
JOIN_SAMPLING_SECONDS = 8.0
FULL_SAMPLE_BYTES = 300e6
"""The sample of a smaller input takes proportionally less time."""


def estimate_inspection_seconds(inputs: InputProfile) -> float:
    train = inputs.train
    sampling_seconds = SAMPLING_SECONDS + JOIN_SAMPLING_SECONDS * (inputs.join is not None)
    sampling_seconds *= min(1, train.stored_bytes / FULL_SAMPLE_BYTES)
    file_count = train.file_count + inputs.holdout.file_count
    return START_SECONDS + SECONDS_PER_FILE * file_count + sampling_seconds
