"""What the client does with an existing run: follow, read, resume, verify, export and prune."""
