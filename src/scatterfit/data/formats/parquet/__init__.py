"""The decoder of Parquet files."""
