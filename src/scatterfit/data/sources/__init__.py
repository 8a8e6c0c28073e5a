"""The bytes of input files: listing, reading and decompression."""
