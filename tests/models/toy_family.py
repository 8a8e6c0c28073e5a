"""A model type from outside the package: the click rate of each hash bucket of the first field."""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from scatterfit.config.model import resolve_training
from scatterfit.core.statistics import Statistics
from scatterfit.exchange.columns import EncodingSettings
from scatterfit.exchange.dense import DenseExchange, OuterStep
from scatterfit.models.evaluation import metrics
from scatterfit.models.interface.composite import CompositeModel
from scatterfit.models.interface.family import ModelFamily
from scatterfit.models.interface.sizes import ModelProfile, ModelSizes


@dataclass
class RatePredictor:
    logits: np.ndarray

    def compute_logits(self, batch):
        return self.logits[batch.hashes[:, 0] % len(self.logits)]

    def iterate_predictions(self, batches):
        return (metrics.compute_probabilities(self.compute_logits(batch)) for batch in batches)


class RateLearner:
    def __init__(self, exchange, size):
        self.exchange = exchange
        self.arrays = [np.zeros(size, np.float32)]

    def train_shard(self, batches, shard_index, history):
        (logits,) = self.arrays
        counts = np.zeros((2, len(logits)), np.int64)
        for batch in batches:
            np.add.at(counts, (batch.labels.astype(int), batch.hashes[:, 0] % len(logits)), 1)
        local_logits = np.log((counts[1] + 1) / (counts[0] + 1)).astype(np.float32)
        row_count = int(counts.sum())
        sections = self.exchange.encode_sections(logits, local_logits, row_count)
        return [sections], Statistics(row_count, int(counts[1].sum()))

    def evaluate_shard(self, batches):
        predictor = RatePredictor(self.arrays[0])
        return metrics.evaluate_logits((predictor.compute_logits(b), b) for b in batches)

    def export_tensors(self):
        return {"logits": self.arrays[0]}


class RateFamily(ModelFamily):
    def resolve_defaults(self, model, training, summary, shard_count):
        model = replace(model, parameter_count=model.parameter_count or 97)
        return model, resolve_training(training, shard_count=shard_count, round_count=2)

    def estimate_sizes(self, model, training):
        return ModelSizes(model.parameter_count, value_count=1, state_count=0, resident_size=4)

    def profile_model(self, model, training, summary, has_cuda_libraries=False):
        return ModelProfile(
            **vars(self.estimate_sizes(model, training)),
            update_count=1,
            quantized_update_size=4,
            quantized_delta_size=4,
            touched_size=16,
            encoding=EncodingSettings(is_quantized=False),
            train_seconds_per_row=1e-7,
            evaluation_seconds_per_row=1e-7,
        )

    def create_model(self, model, training, summary, grid, encoding):
        size = model.parameter_count
        exchange = DenseExchange("logits", np.zeros(size, np.float32), OuterStep(), grid)
        return CompositeModel(
            [exchange],
            lambda: RateLearner(exchange, size),
            metrics.combine_evaluations,
            metrics.compute_reliability,
        )

    def load_predictor(self, model, summary, seed, tensors):
        return RatePredictor(tensors["logits"])


FAMILY = RateFamily()
