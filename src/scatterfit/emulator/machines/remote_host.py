"""What the dispatcher knows about one connected function host."""

from collections import Counter
from dataclasses import dataclass, field

from scatterfit.core.billing import MEMORY_MB_PER_VCPU
from scatterfit.emulator.functions.environment import Invocation
from scatterfit.emulator.functions.ledger import InvocationRecord
from scatterfit.emulator.functions.limits import Function
from scatterfit.emulator.machines.channel import Assignment, Channel, HostReport


@dataclass(eq=False)
class RemoteHost:
    """Exists for one connection. Both dictionaries are keyed by request id."""

    channel: Channel
    report: HostReport
    missed_heartbeat_count: int = 0
    invocations: dict[str, Invocation] = field(default_factory=dict)
    """Assigned over this connection, and not yet ended."""
    running_records: dict[str, InvocationRecord] = field(default_factory=dict)
    """Confirmed by the host. They include invocations that survived an earlier connection."""
    warm_counts: Counter[str] = field(default_factory=Counter)
    """An estimate of the idle environments by function name."""

    def count_invocations(self) -> int:
        return len(self.invocations.keys() | self.running_records.keys())

    def rank_placement(self, function: Function) -> tuple[bool, float, str]:
        """Return a sort key: a warm environment with free cores first, then the lowest load."""
        memory_mb = {key: item.function.memory_mb for key, item in self.invocations.items()}
        memory_mb |= {key: record.memory_mb for key, record in self.running_records.items()}
        vcpu_count = sum(memory_mb.values()) / MEMORY_MB_PER_VCPU + function.vcpu_count
        load = vcpu_count / self.report.core_count
        return not (self.warm_counts[function.name] and load <= 1), load, self.report.host

    def assign_invocation(self, invocation: Invocation) -> None:
        self.invocations[invocation.request_id] = invocation
        self.warm_counts -= Counter([invocation.function.name])
        assignment = Assignment(
            request_id=invocation.request_id,
            function=invocation.function,
            run_id=invocation.run_id,
            payload=invocation.payload,
            kill_delay_seconds=invocation.kill_delay_seconds,
            clock_offset_seconds=invocation.clock_offset_seconds,
        )
        self.channel.send_message(assignment)

    def apply_report(self, report: HostReport) -> None:
        """Track the running records, and answer the invocations that have ended."""
        self.report = report
        self.missed_heartbeat_count = 0
        for record in report.records:
            self.running_records[record.request_id] = record
            if result := report.results.get(record.request_id):
                del self.running_records[record.request_id]
                self.warm_counts[record.function_name] += result.outcome == "succeeded"
                if invocation := self.invocations.pop(record.request_id, None):
                    invocation.result.set_result(result)
