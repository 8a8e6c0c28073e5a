"""The `torch` builder of `planned_memory.py`: a table and an MLP of a given total size."""

import torch
from torch import nn

MAX_HIDDEN_WIDTH = 4096


class SizedModel(nn.Module):
    def __init__(self, summary, parameter_count, width, dense_fraction, concatenates_fields):
        super().__init__()
        self.concatenates_fields = concatenates_fields
        input_width = width * (1 + (summary.field_count if concatenates_fields else 1))
        hidden_width = int(parameter_count * dense_fraction) // input_width
        hidden_width = min(max(hidden_width, 4), MAX_HIDDEN_WIDTH)
        row_count = max(1000, (parameter_count - hidden_width * input_width) // (2 * width))
        self.fields = nn.Embedding(row_count, width)
        self.items = nn.EmbeddingBag(row_count, width)
        for table in (self.fields, self.items):
            nn.init.normal_(table.weight, std=0.01)
        self.layers = nn.Sequential(
            nn.Linear(input_width, hidden_width), nn.ReLU(), nn.Linear(hidden_width, 1)
        )

    def forward(self, numeric, hashes, list_hashes, list_offsets):
        row_count = self.fields.num_embeddings
        fields = self.fields(hashes % row_count)
        fields = fields.flatten(1) if self.concatenates_fields else fields.mean(1)
        items = self.items(list_hashes % row_count, list_offsets)
        return self.layers(torch.cat([fields, items], 1))


def build_model(summary, **sizes):
    return SizedModel(summary, **sizes), nn.BCEWithLogitsLoss()
