"""What the client does with an existing run: follow, read, resume and export."""
