import pytest

from tests.models.families.pytorch.helpers import SUMMARY

torch = pytest.importorskip("torch")

from scatterfit.models.families.dcn.network import CrossLayer, build_dcn  # noqa: E402


def test_projected_output_equals_the_layer_followed_by_the_projection():
    torch.manual_seed(0)
    layer = CrossLayer(12, 3)
    for parameter in layer.parameters():
        torch.nn.init.normal_(parameter)
    features = torch.randn(5, 12)
    state = torch.randn(5, 12)
    weight = torch.randn(1, 12)
    actual = layer.project_output(features, state, weight)
    torch.testing.assert_close(actual, layer(features, state) @ weight.T)


@pytest.mark.parametrize(
    "sizes",
    [{"embedding_width": 1}, {"cross_rank": 2, "cross_layer_count": 3, "hidden_widths": []}],
)
def test_extreme_sizes_reach_every_parameter(sizes):
    module, loss = build_dcn(SUMMARY, 64, **sizes)
    loss(module(None, torch.tensor([[0, 1, 2, 2**32 - 1]])), torch.ones(1)).backward()
    assert all(parameter.grad.isfinite().all() for parameter in module.parameters())
