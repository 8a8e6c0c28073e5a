"""Simulates the training of the fortnight job: 5 billion rows, and `deepfm` with 1B parameters.

    python -m benchmarks.working_sets.fortnight --spans 20

It takes the options of `benchmarks.simulate_job`. The sizes and the CPU times are those that
`step_costs` measures for 16 shards, 96 rounds and a quarter of the negative rows.
"""

from benchmarks.simulate_job import main

SETTINGS = {
    "shards": 16,
    "rounds": 96,
    "schedule": "equal",
    "pilot_fraction": 0.0,
    "memory_mb": 1769,
    "max_one_level_shards": 64,
    "input_gb": 160,
    "set_aside_kb": 0.0,
    "holdout_gb": 0.15,
    "chunk_mb": 13.1,
    "read_ahead_mb": 104.0,
    "parsed_fraction": 0.7,
    "checkpoint_interval": 48,
    "contribution_mb": 13.1,
    "request_mb": 2.25,
    "response_mb": 21.9,
    "slice_mb": 437,
    "delta_mb": 0,
    "parse_seconds": 0.3,
    "train_seconds": 0.85,
    "list_seconds": 0.06,
    "encode_seconds": 0.1,
    "merge_seconds": 0.14,
    "gather_seconds": 0.036,
    "apply_seconds": 0.025,
    "byte_scale": 256,
}

if __name__ == "__main__":
    main(**SETTINGS)
