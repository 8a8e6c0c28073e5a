"""What the client learns about an input before a run: schemas, counts, copies and order."""
