"""The rounds of a run, as one worker sees them. Start with `TrainingRound.run_steps`."""
