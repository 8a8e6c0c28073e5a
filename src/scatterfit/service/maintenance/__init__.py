"""Verifies, repairs and prunes stored runs."""
