"""How the result of a stage changes the rest of a run."""

import msgspec
from msgspec.structs import replace

from scatterfit.data.order.revision import InputRevision, revise_dataset
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.spec import RunSpec


def append_restart(spec: RunSpec) -> RunSpec:
    """Return `spec` with a second training and evaluation, whose versions have higher numbers."""
    stages = spec.list_stages()
    return replace(spec, stages=stages + stages[-2:], round_count=2 * spec.round_count + 1)


def revise_inputs(spec: RunSpec, revision: InputRevision) -> RunSpec:
    inputs = msgspec.json.decode(spec.inputs, type=Inputs)
    inputs = replace(inputs, train=revise_dataset(inputs.train, revision))
    return replace(spec, inputs=msgspec.Raw(msgspec.json.encode(inputs)))
