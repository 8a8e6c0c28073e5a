"""A builder of small modules, each of which holds its tensors or its state in an unusual way."""

import torch
from torch import nn

ROW_COUNT = 500


class Module(nn.Module):
    def __init__(self, kind, output_count):
        super().__init__()
        self.kind = kind
        weights = 0.01 * torch.randn(ROW_COUNT, 4)
        for name in ("sites", "ads") if kind == "reordered" else ("ads", "sites"):
            initial = weights if kind == "shared" else weights.clone()
            self.add_module(name, nn.Embedding.from_pretrained(initial, freeze=False))
        if kind == "tied":
            self.sites.weight = self.ads.weight
        self.head = nn.Linear(9, output_count)
        self.head_view = next(self.head.parameters()).detach()
        self.register_buffer("cache", None, persistent=False)
        self.register_buffer("scale", torch.ones(1), persistent=False)
        if kind == "plain_attribute":
            self.mean = torch.zeros(1)
        else:
            self.register_buffer("mean", torch.zeros(1), persistent=kind != "non_persistent")
        if kind == "bfloat16":
            self.pretrained = nn.Embedding.from_pretrained(torch.randn(ROW_COUNT, 1).bfloat16())
            self.register_buffer("average", torch.zeros(1).bfloat16(), persistent=False)

    def forward(self, numeric, hashes):
        if self.training:
            self.mean.lerp_(numeric.mean(0), 0.1)
        match self.kind:
            case "constrained":
                for layer in (self.ads, self.head):
                    layer.weight.data = layer.weight.data.clamp(-0.3, 0.3)
            case "constrained_in_place":
                for layer in (self.ads, self.head):
                    layer.weight.data.clamp_(-0.3, 0.3)
            case "view":
                numeric = numeric * self.head_view[0, 0]
            case "bfloat16":
                if self.training:
                    self.average.lerp_(numeric.mean(0).bfloat16(), 0.1)
                numeric = numeric + self.pretrained(hashes[:, 1] % ROW_COUNT) + self.average
            case "cache":
                self.cache = torch.ones(len(numeric))
            case "replaced":
                self.head.bias = nn.Parameter(self.head.bias.detach().clone())
            case "growing":
                self.scale = torch.ones(2)
            case "random":
                numeric = nn.functional.dropout(numeric)
            case "batch_dependent":
                numeric = numeric - numeric.mean()
        ads, sites = (hashes[:, 1:] % ROW_COUNT).T
        price = (numeric - self.mean) * self.scale[0]
        return self.head(torch.cat([self.ads(ads), self.sites(sites), price], 1))


def build_model(summary, kind="plain", task="binary", positive_weight=1.0):
    losses = {
        "binary": nn.BCEWithLogitsLoss(pos_weight=torch.tensor(positive_weight)),
        "multiclass": nn.CrossEntropyLoss(),
        "regression": nn.MSELoss(),
    }
    return Module(kind, 2 if task == "multiclass" else 1), losses[task]
