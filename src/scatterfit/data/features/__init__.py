"""The fields of a row and the hash of each value, in every format."""
