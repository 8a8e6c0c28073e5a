"""The factorization machine plus a ReLU network on the same embeddings."""
