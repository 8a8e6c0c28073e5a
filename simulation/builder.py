"""The `model.builder` of random jobs of type `torch`."""

from torch import Tensor, nn

from scatterfit.core.rows import InputSummary

LOSSES = {
    "binary": nn.BCEWithLogitsLoss,
    "multiclass": nn.CrossEntropyLoss,
    "regression": nn.MSELoss,
}


class PooledEmbeddings(nn.Module):
    def __init__(self, width: int, output_count: int) -> None:
        super().__init__()
        self.table = nn.Embedding(512, width)
        self.dropout = nn.Dropout(0.1)
        self.head = nn.Linear(width, output_count)

    def forward(
        self, numeric: Tensor, hashes: Tensor, *lists: Tensor, vectors: Tensor | None = None
    ) -> Tensor:
        """`lists` are the hashes and offsets of the job's lists, which this module ignores."""
        features = self.table(hashes % self.table.num_embeddings).mean(1)
        if vectors is not None:
            features = features + vectors.nan_to_num().mean(1, keepdim=True)
        outputs: Tensor = self.head(self.dropout(features))
        return outputs


def build_model(summary: InputSummary, task: str, width: int) -> tuple[nn.Module, nn.Module]:
    return PooledEmbeddings(width, 2 if task == "multiclass" else 1), LOSSES[task]()
