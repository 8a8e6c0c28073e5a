"""Predicts the minutes that a delivery takes."""

import torch
from torch import nn

EMBEDDING_WIDTH = 4
TYPICAL_DEVIATION_MINUTES = 10


class DeliveryModel(nn.Module):
    def __init__(self, summary, hash_bucket_count, hidden_width):
        super().__init__()
        self.numeric_count = summary.numeric_count
        self.mean_minutes = summary.positive_rate
        categorical_count = summary.field_count - summary.numeric_count
        self.embedding = nn.Embedding(hash_bucket_count, EMBEDDING_WIDTH)
        nn.init.normal_(self.embedding.weight, std=0.01)
        self.normalization = nn.BatchNorm1d(self.numeric_count)
        self.layers = nn.Sequential(
            nn.Linear(self.numeric_count + categorical_count * EMBEDDING_WIDTH, hidden_width),
            nn.ReLU(),
            nn.Dropout(0.02),
            nn.Linear(hidden_width, hidden_width),
            nn.ReLU(),
            nn.Linear(hidden_width, 1),
        )

    def forward(self, numeric, hashes):
        """`numeric` is NaN where a value is missing. `hashes` has the numeric columns first."""
        indices = hashes[:, self.numeric_count :] % self.embedding.num_embeddings
        features = [self.normalization(numeric.nan_to_num()), self.embedding(indices).flatten(1)]
        return self.mean_minutes + TYPICAL_DEVIATION_MINUTES * self.layers(torch.cat(features, 1))


def build_model(summary, hash_bucket_count, hidden_width):
    return DeliveryModel(summary, hash_bucket_count, hidden_width), nn.HuberLoss(delta=5.0)
