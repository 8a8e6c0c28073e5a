"""The rules that combine the local updates of all shards."""
