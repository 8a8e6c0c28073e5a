"""The payloads of a round: their codecs, and how tables and tensors are summed and merged."""
