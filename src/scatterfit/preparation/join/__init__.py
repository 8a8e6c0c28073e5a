"""The join of rows with their events by `data.row_id`. See docs/design/join.md."""
