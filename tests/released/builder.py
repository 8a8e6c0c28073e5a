"""The user's module of the golden job of type `torch`."""

from torch import nn

HASH_BUCKET_COUNT = 5000
EMBEDDING_WIDTH = 4


class EmbeddingModule(nn.Module):
    def __init__(self, field_count):
        super().__init__()
        self.table = nn.Embedding(HASH_BUCKET_COUNT, EMBEDDING_WIDTH)
        self.head = nn.Linear(field_count * EMBEDDING_WIDTH, 1)

    def forward(self, numeric, hashes):
        return self.head(self.table(hashes % HASH_BUCKET_COUNT).flatten(1).tanh())


def build_model(summary):
    return EmbeddingModule(summary.field_count), nn.BCEWithLogitsLoss()
