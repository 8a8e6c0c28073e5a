"""The lookup tables of a run, as its readers get them."""

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource
from scatterfit.errors import DamagedVersionError
from scatterfit.preparation.lookups.blocks import Block, BlockPlan
from scatterfit.preparation.lookups.exchanged_source import ExchangedSource
from scatterfit.preparation.lookups.sources import BroadcastSource
from scatterfit.preparation.lookups.spec import index_table_files, select_exchanged
from scatterfit.protocol.inputs import Inputs
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import LOOKUP_EXCHANGE, Stage
from scatterfit.protocol.topology import ANSWER_SECTION
from scatterfit.protocol.versions import open_version


def open_broadcast_source(inputs: Inputs, source: FileSource) -> FileSource:
    """Return `source` with the tables that every reader holds as a whole, if there are any."""
    if not (files := index_table_files(inputs.lookups, includes_exchanged=False)):
        return source
    return BroadcastSource(source, inputs.train.config, files)


def create_block_plan(inputs: Inputs, stage: Stage) -> BlockPlan:
    return BlockPlan(inputs.list_datasets(), len(stage.graph.shards), stage.spec.block_counts)


async def open_exchanged_source(run: Run, source: FileSource, bridge: ThreadBridge) -> FileSource:
    """Return `source` with the answers of the run's lookup stage, if it has one.

    The stage must be committed. A read raises `DamagedVersionError` if an answer is lost.
    """
    if (stage := run.topology.find_exchange(LOOKUP_EXCHANGE)) is None:
        return source
    version = await open_version(run, stage.rounds.start)
    inputs = run.get_inputs(stage)
    errors: list[DamagedVersionError] = []

    def read_block(block: Block) -> Buffer:
        if errors:  # Otherwise the cursors that read ahead would each wait for it in turn.
            raise errors[0]
        section_index = ANSWER_SECTION + block.block_index
        try:
            return bridge.run(version.read_section(block.source_index, section_index))
        except DamagedVersionError as error:
            errors.append(error)
            raise

    tables = select_exchanged(inputs.lookups)
    return ExchangedSource(source, tables, create_block_plan(inputs, stage), read_block)
