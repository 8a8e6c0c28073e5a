"""Generated rows with their true logits, and the share of the possible gain that a model has."""

import numpy as np
import pandas as pd


def draw_zipf(random, row_count, value_count, exponent):
    shares = 1 / np.arange(1, value_count + 1) ** exponent
    return random.choice(value_count, row_count, p=shares / shares.sum())


def sum_effects(random, columns):
    """Return a standardized sum of one random effect for each value of each column."""
    total = sum(random.normal(size=values.max() + 1)[values] for values in columns)
    return (total - total.mean()) / total.std()


def multiply_factors(random, first, second):
    """Return a standardized interaction of rank 3."""
    factors = [random.normal(size=(values.max() + 1, 3))[values] for values in (first, second)]
    products = (factors[0] * factors[1]).sum(axis=1)
    return (products - products.mean()) / products.std()


def draw_labels(random, logits):
    return random.logistic(size=len(logits)) < logits


def generate_table(random, row_count, value_counts, exponent):
    columns = (draw_zipf(random, row_count, count, exponent) for count in value_counts)
    return pd.DataFrame({f"field_{index}": values for index, values in enumerate(columns)})


def measure_gain_share(predictions, true_logits):
    """Return 1 for the true probabilities, and 0 for their mean. No labels add noise to it."""
    model_loss, constant_loss, true_loss = _compute_expected_losses(predictions, true_logits)
    return (constant_loss - model_loss) / (constant_loss - true_loss)


def measure_loss_ratio(predictions, true_logits):
    """Return the expected log loss of `predictions` divided by that of the best constant."""
    model_loss, constant_loss, _ = _compute_expected_losses(predictions, true_logits)
    return model_loss / constant_loss


def _compute_expected_losses(predictions, true_logits):
    rates = 1 / (1 + np.exp(-np.asarray(true_logits)))
    return [
        -np.mean(rates * np.log(values) + (1 - rates) * np.log1p(-values))
        for values in (predictions, rates.mean(), rates)
    ]
