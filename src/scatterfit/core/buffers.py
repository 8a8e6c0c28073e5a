"""The type of byte sequences that are passed without copying."""

Buffer = bytes | bytearray | memoryview
