"""When the events of a label arrive, for training on open rows. See journal/open-rows.md."""
