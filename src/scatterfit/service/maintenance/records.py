"""The one list of the records with a backup, which `verify` checks and `resume` restores."""

from typing import Any, NamedTuple

from scatterfit.core.concurrency import map_concurrently
from scatterfit.nightly.verdicts import Promotion
from scatterfit.protocol.control import Control
from scatterfit.protocol.keys import RecordCopies
from scatterfit.protocol.model_copies import AnyRecord
from scatterfit.protocol.run import Run
from scatterfit.protocol.spec import RunSpec


class ExpectedRecord(NamedTuple):
    copies: RecordCopies
    record_type: type[Any]
    remedy: str | None = ""
    """What follows the problem if no copy is intact. None if that is no problem."""


async def list_records(holder: Run, control: Control | None = None) -> list[ExpectedRecord]:
    """Return the records of a run with its last `control`, or of a copy of its model.

    The manifests are not among them, because they depend on each other.
    """
    keys = holder.keys

    async def has_any_copy(copies: RecordCopies) -> bool:
        return any(await map_concurrently(holder.client.head, copies))

    records = [ExpectedRecord(keys.spec_copies, RunSpec)]
    if holder.spec.has_chain_record or await has_any_copy(keys.chain_copies):
        remedy = "; `resume` copies it or derives it from the base"
        records.append(ExpectedRecord(keys.chain_copies, AnyRecord, remedy))
    if control is None:
        return records
    records += (  # No version depends on a control record.
        ExpectedRecord(keys.get_control_copies(epoch), Control, None)
        for epoch in range(control.epoch + 1)
    )
    if holder.spec.job.registry is not None and await has_any_copy(keys.promotion_copies):
        remedy = "; `resume` derives it from the gate's verdicts"
        records.append(ExpectedRecord(keys.promotion_copies, Promotion, remedy))
    return records
