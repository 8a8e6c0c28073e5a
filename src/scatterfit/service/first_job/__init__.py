"""The job file that `init` proposes."""
