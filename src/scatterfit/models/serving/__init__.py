"""The export format, and predictions from an export."""
