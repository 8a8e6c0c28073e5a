"""Modules that the tests name as `model.builder`."""

import os
import random
import sys

import numpy as np
import torch
from torch import nn

LOSSES = {
    "binary": nn.BCEWithLogitsLoss,
    "multiclass": nn.CrossEntropyLoss,
    "regression": nn.MSELoss,
}
LARGE_INTEGER = 2**62 + 1


class MixedModule(nn.Module):
    """Has one of each kind of tensor, and draws from all global generators."""

    def __init__(self, output_count):
        super().__init__()
        self.table = nn.Embedding(5000, 4)
        self.bag = nn.EmbeddingBag(64, 4)
        self.shared_bag = nn.EmbeddingBag(5000, 4)
        self.shared_bag.weight = self.table.weight
        self.tied_table = nn.Embedding(16, 4)
        self.tied_head = nn.Linear(4, 16)
        self.tied_head.weight = self.tied_table.weight
        self.clipped_table = nn.Embedding(16, 4, max_norm=1.0)
        self.frozen_table = nn.Embedding(16, 4).requires_grad_(False)
        self.unused = nn.Linear(2, 2)
        self.normalization = nn.BatchNorm1d(2)
        self.dropout = nn.Dropout(0.1)
        self.head = nn.Linear(22, output_count)
        nn.init.normal_(self.table.weight, std=0.01)
        self.register_buffer("call_count", torch.tensor(LARGE_INTEGER))
        self.register_buffer("has_trained", torch.tensor(False))
        self.register_buffer("mask", torch.tensor([-torch.inf, torch.nan], dtype=torch.float64))
        self.register_buffer("scratch", torch.zeros(1), persistent=False)

    def forward(self, numeric, hashes):
        small = hashes[:, -1] % 16
        large = hashes % 5000
        mixed = self.tied_table(small) + self.clipped_table(small) + self.frozen_table(small)
        mixed = mixed + self.bag(hashes % 64) + self.shared_bag(large)
        if self.training:
            self.call_count = self.call_count + 1
            self.has_trained.fill_(True)
            self.scratch += 1e-3
            mixed = mixed + 1e-3 * (random.random() + np.random.rand()) + self.scratch
        features = [self.table(large[:, -1]), self.normalization(numeric.nan_to_num())]
        return self.head(torch.cat([*features, 0.01 * self.dropout(self.tied_head(mixed))], 1))


def build_mixed(summary, task="binary", is_seeded=True):
    if not is_seeded:
        torch.manual_seed(int.from_bytes(os.urandom(4)))
    return MixedModule(3 if task == "multiclass" else 1), LOSSES[task]()


class FaultyModule(nn.Module):
    def __init__(self, fault):
        super().__init__()
        self.fault = fault
        self.table = nn.Embedding(8, 2)
        self.head = nn.Linear(2, 1)
        self.register_buffer("total", torch.zeros(1))

    def forward(self, numeric, hashes):
        features = self.table(hashes[:, 0] % 8)
        outputs = self.head(features)
        match self.fault:
            case "exception":
                raise ZeroDivisionError("raised in forward")
            case "exit":
                sys.exit(0)
            case "shape":
                return features
            case "loss":
                return outputs * torch.nan
            case "dense_gradient":
                return outputs + (0 * self.head.bias).sqrt()
            case "table_gradient":
                return outputs + (0 * features[:, :1]).sqrt()
            case "buffer":
                self.total += torch.inf
            case "regularized":
                return outputs + self.table.weight.square().mean()
        return outputs


def build_faulty(summary, fault):
    if fault == "build":
        raise KeyError("raised in the builder")
    module = FaultyModule(fault)
    if fault == "no_loss":
        return module
    return module.double() if fault == "float64" else module, nn.BCEWithLogitsLoss()


class BagModule(nn.Module):
    """Reads only the lists."""

    def __init__(self):
        super().__init__()
        self.bag = nn.EmbeddingBag(1000, 1, mode="sum")
        nn.init.zeros_(self.bag.weight)
        self.bias = nn.Parameter(torch.tensor(-1.0))

    def forward(self, numeric, hashes, list_hashes, list_offsets):
        return self.bias + self.bag(list_hashes % 1000, list_offsets).view(len(hashes), -1).sum(1)


def build_bag(summary, has_mean_loss=False):
    function = nn.functional.binary_cross_entropy_with_logits
    return BagModule(), function if has_mean_loss else nn.BCEWithLogitsLoss()
