"""The quality of the default order of rows on sorted and on drifting logs."""
