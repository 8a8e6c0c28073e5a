"""A prototype of the label join on the keyed exchange."""
