"""Who runs which task: claims, heartbeats and takeovers. None of it affects a result."""
