"""The decoder of JSON lines."""
