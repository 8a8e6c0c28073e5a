"""The API for exported models: loading, evaluating, scoring and serving."""
