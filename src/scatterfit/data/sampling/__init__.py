"""Samples of an input, and the estimates, bins and value rules that follow from them."""
