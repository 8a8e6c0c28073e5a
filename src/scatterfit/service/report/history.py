"""Everything that the store knows about a run."""

from dataclasses import dataclass

from scatterfit.config.job import Job
from scatterfit.core.billing import Prices, Usage
from scatterfit.core.concurrency import map_concurrently
from scatterfit.errors import EmulatorError
from scatterfit.platforms.interface import Platform
from scatterfit.protocol.claims import Claim
from scatterfit.protocol.control import Control, find_latest_control, read_control
from scatterfit.protocol.manifest import Manifest
from scatterfit.protocol.reports import InvocationReport, read_reports
from scatterfit.protocol.run import Run
from scatterfit.service.connection import Connection
from scatterfit.service.operations import read_billed_status
from scatterfit.service.runs.claims import read_claims
from scatterfit.service.runs.manifests import read_manifests
from scatterfit.service.status import RunResult


@dataclass(frozen=True, kw_only=True)
class RunHistory:
    job: Job
    submit_time: float
    status: RunResult
    usage: Usage
    prices: Prices
    is_metered: bool
    """Whether `usage` includes process start-up and the invocations without a report."""
    controls: list[Control]
    manifests: list[Manifest]
    """Ordered by round. One with no intact copy is omitted."""
    claims: list[tuple[int, Claim]]
    """Each claim with its launch epoch."""
    reports: list[InvocationReport]

    def get_end_time(self) -> float:
        """Return the time at which the run ended, or the present if it is running."""
        return self.submit_time + (self.status.wall_seconds or 0.0)


async def read_history(connection: Connection, run: Run) -> RunHistory:
    """Read a run in any state. Claims come before reports, so an exit never looks like a death."""
    claims = (await read_claims(run)).claims
    status = await read_billed_status(connection, run)
    try:
        usage = await connection.platform.read_usage(run)
        is_metered = connection.platform.is_metered
    except EmulatorError:  # The store has the workers' own reports.
        usage = await Platform.read_usage(connection.platform, run)
        is_metered = False
    epochs = range((await find_latest_control(run)).epoch + 1)
    controls = await map_concurrently(lambda epoch: read_control(run, epoch), epochs)
    return RunHistory(
        job=run.spec.job,
        submit_time=run.spec.submit_time,
        status=status,
        controls=[control for control in controls if control is not None],
        manifests=(await read_manifests(run)).manifests,
        claims=claims,
        reports=await read_reports(run),
        usage=usage,
        prices=connection.platform.prices,
        is_metered=is_metered,
    )
