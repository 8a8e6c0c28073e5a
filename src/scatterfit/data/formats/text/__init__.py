"""What delimited text and JSON lines share: detection, ranges and the cursor."""
