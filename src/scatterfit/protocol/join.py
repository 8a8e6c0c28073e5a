"""The committed result of a run's label join."""

from scatterfit.core.buffers import Buffer
from scatterfit.core.concurrency import ThreadBridge
from scatterfit.core.input_files import FileSource
from scatterfit.errors import DamagedVersionError
from scatterfit.preparation.join.joined_source import JoinedSource
from scatterfit.protocol.run import Run
from scatterfit.protocol.stages import JOIN_EXCHANGE
from scatterfit.protocol.topology import ANSWER_SECTION
from scatterfit.protocol.versions import open_version


async def open_joined_source(run: Run, source: FileSource, bridge: ThreadBridge) -> FileSource:
    """Return `source` with the answers of the run's join, if it has one.

    The join must be committed. A read raises `DamagedVersionError` if an answer is lost.
    """
    if (stage := run.topology.find_exchange(JOIN_EXCHANGE)) is None:
        return source
    version = await open_version(run, stage.rounds.start)
    inputs = run.get_inputs(stage)
    revision = version.manifest.revision
    assert inputs.join is not None
    assert revision is not None
    assert revision.join is not None
    errors: list[DamagedVersionError] = []

    def read_answer(source_index: int) -> Buffer:
        if errors:  # Otherwise the cursors that read ahead would each wait for it in turn.
            raise errors[0]
        try:
            return bridge.run(version.read_slice(source_index))[ANSWER_SECTION].payload
        except DamagedVersionError as error:
            errors.append(error)
            raise

    return JoinedSource(source, inputs.join, inputs.train.config, revision.join, read_answer)
