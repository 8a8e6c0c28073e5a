"""The deep and cross network."""
