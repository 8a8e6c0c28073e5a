"""Which rows have a complete label. See journal/label-maturity.md."""
