"""Simulates the training of the fortnight job: 5 billion rows, and `deepfm` with 1B parameters.

    python -m benchmarks.working_sets.fortnight --spans 20

It takes the options of `benchmarks.simulate_job`. The sizes are those that `step_costs` measures,
and the CPU times are 1.5 times its times, as the planner assumes for Lambda.
"""

from benchmarks.simulate_job import main

if __name__ == "__main__":
    main(
        shards=64,
        rounds=128,
        input_gb=375,
        holdout_gb=0.15,
        checkpoint_interval=32,
        contribution_mb=4.0,
        partial_sum_mb=3.3,
        request_mb=1.5,
        response_mb=14.2,
        union_factor=5.9,
        slice_mb=110,
        delta_mb=0,
        parse_seconds=0.45,
        train_seconds=1.35,
        list_seconds=0.063,
        encode_seconds=0.165,
        sum_seconds=0.124,
        merge_seconds=0.093,
        gather_seconds=0.087,
        relay_seconds=0.06,
        apply_seconds=0.051,
        byte_scale=32,
    )
