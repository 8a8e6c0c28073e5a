"""The stages before training, which all use the keyed exchange."""
