"""The types `dcn` and `torch`. Only `defaults` and `user_code` work without PyTorch."""
