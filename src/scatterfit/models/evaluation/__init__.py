"""Metrics, the intercept and the divergence guard."""
