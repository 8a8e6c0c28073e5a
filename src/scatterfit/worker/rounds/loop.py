"""The worker's main loop: one round after another, until the result is committed."""

from typing import NoReturn

from scatterfit.errors import DamagedVersionError, VersionPrunedError
from scatterfit.protocol.control import read_control
from scatterfit.protocol.outcome import conclude_run
from scatterfit.protocol.outputs import RoundOutputs
from scatterfit.protocol.stages import LOOKUP_EXCHANGE, Stage, StageKind
from scatterfit.protocol.versions import is_superseded
from scatterfit.worker.context import WorkerContext
from scatterfit.worker.exceptions import (
    PhaseEnded,
    RoundCorrupted,
    RoundInterrupted,
    RunComplete,
    WorkerExit,
)
from scatterfit.worker.next_fleet import follow_next_phase, start_next_fleet, start_next_phase
from scatterfit.worker.replica import ReplicaLoader
from scatterfit.worker.rounds.evaluation import EvaluationRound
from scatterfit.worker.rounds.join import JoinRound
from scatterfit.worker.rounds.lookups import LookupRound
from scatterfit.worker.rounds.round import Round
from scatterfit.worker.rounds.scoring import ScoringRound
from scatterfit.worker.rounds.training import TrainingRound
from scatterfit.worker.rounds.working_sets import WorkingSetEvaluationRound, WorkingSetTrainingRound

MAX_GENERATIONS_PER_ROUND = 8
ROUND_CLASSES: dict[StageKind, type[Round]] = {
    StageKind.KEYED_EXCHANGE: JoinRound,
    StageKind.TRAINING: TrainingRound,
    StageKind.EVALUATION: EvaluationRound,
    StageKind.SCORING: ScoringRound,
}
WORKING_SET_ROUND_CLASSES: dict[StageKind, type[Round]] = {
    StageKind.TRAINING: WorkingSetTrainingRound,
    StageKind.EVALUATION: WorkingSetEvaluationRound,
}


async def serve_rounds(worker: WorkerContext) -> NoReturn:
    """Serve the open round until the invocation ends with a `WorkerExit` or an error."""
    run = worker.run
    runtime = worker.runtime
    round_index = run.topology.first_round_index - 1
    while await _has_open_round(worker, round_index):
        round_index = run.get_open_round_index()
        worker.claim_manager.release_superseded()
        worker.progress.reset_idle_time()
        stage = run.get_open_stage()
        if stage.fleet_index != worker.invocation.fleet_index:
            await start_next_fleet(worker)
        if stage.base_round_index != worker.replica.base_round_index:
            await _replace_model(worker, stage)
            continue
        worker.stage = stage
        classes = WORKING_SET_ROUND_CLASSES if stage.spec.has_working_sets else ROUND_CLASSES
        is_lookup = stage.spec.exchange_name == LOOKUP_EXCHANGE
        current = LookupRound(worker) if is_lookup else classes[stage.kind](worker)
        try:
            await current.run_until_commit()
            continue
        except RoundInterrupted:
            pass
        except PhaseEnded as end:
            await start_next_phase(worker, end.next_phase)
        except WorkerExit:
            await follow_next_phase(worker)
            raise
        except VersionPrunedError:
            await run.find_latest_commit()
        except DamagedVersionError as error:
            if not await is_superseded(run, error):
                raise
        except RoundCorrupted as error:
            await _abandon_generation(worker, current.outputs, str(error))
        # The exception and its frames form a cycle, which may hold a slice.
        del current
        runtime.free_unreachable_objects()
    if 0 in worker.claim_manager.held:
        control = worker.supervisor.control
        await conclude_run(run, control, runtime.launcher_id, runtime.get_wall_time())
    raise RunComplete


async def _replace_model(worker: WorkerContext, stage: Stage) -> None:
    """Start from the untrained model of `stage`, whose input an earlier stage has revised."""
    own_index = worker.claim_manager.own_index
    await worker.wait_for_confirmation()
    if 0 in worker.claim_manager.held and stage.base_round_index > 0:
        await worker.supervisor.restore_fleet(stage.base_round_index)
    worker.replica.cancel_advance()
    worker.slice_states.clear()
    worker.set_aside_cache.clear()
    model = worker.scope.start(worker.runtime.load_model(worker.run, stage))
    worker.replica = ReplicaLoader(
        worker.runtime,
        worker.run,
        model,
        worker.scope,
        worker.timeline,
        own_index,
        stage.base_round_index,
    )
    worker.runtime.free_unreachable_objects()
    with worker.progress.mark_busy():
        worker.model = await model


async def _has_open_round(worker: WorkerContext, previous_index: int) -> bool:
    run = worker.run
    replay = worker.invocation.replay
    if replay and previous_index <= replay.last_round_index < run.get_open_round_index():
        await run.find_latest_commit()  # The rounds after a replay may be committed already.
    return not run.is_finished()


async def _abandon_generation(worker: WorkerContext, outputs: RoundOutputs, cause: str) -> None:
    """Outputs are written once, so the fleet repeats a corrupt round under new keys."""
    # The count starts at the last commit or resume, and comes from the store to survive handovers.
    start = await read_control(worker.run, worker.supervisor.control.start_epoch)
    first_generation = start.generation if start else 0
    if parent := await worker.run.get_parent_commit(outputs.round_index):
        first_generation = max(first_generation, parent.manifest.generation)
    if outputs.generation - first_generation >= MAX_GENERATIONS_PER_ROUND:
        await worker.supervisor.stall_run(f"objects are corrupt in every generation: {cause}")
    if await worker.run.read_commit(outputs.round_index) is None:
        await worker.supervisor.start_next_generation(outputs.generation, cause)
