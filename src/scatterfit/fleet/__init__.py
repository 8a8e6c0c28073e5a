"""Starting and restarting the workers of a run, for the client and the workers."""
