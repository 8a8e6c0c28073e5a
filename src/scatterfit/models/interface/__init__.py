"""What a model type implements, and what the other layers ask of it."""
