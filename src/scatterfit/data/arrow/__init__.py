"""The conversion of Parquet files, Arrow tables and data frames to rows."""
