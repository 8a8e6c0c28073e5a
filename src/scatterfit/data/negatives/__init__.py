"""Negative sampling: the rows that each head trains on. See journal/negative-sampling.md."""
