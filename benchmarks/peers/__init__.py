"""Other learners on the logs of the main job. docs/results.md has the commands."""
