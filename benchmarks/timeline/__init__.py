"""Where the fortnight job's time goes on one machine: see journal/where-the-time-goes.md."""
