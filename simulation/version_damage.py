"""Faults that make a run restore and repair its versions, which few random histories do."""

from dataclasses import replace
from random import Random

from simulation.faults import Fault
from simulation.scenario import Scenario


def add_version_damage(scenario: Scenario) -> Scenario:
    """Damage objects of versions, and then kill all workers, so that their successors read them."""
    random = Random(f"{scenario.seed}/version damage")
    faults = list(scenario.faults)
    for _ in range(random.randint(1, 2)):
        time = random.uniform(3, 3 + scenario.round_count * (1 + scenario.workload.train_seconds))
        for _ in range(random.choice([1, 2, 6])):
            kind = random.choice(["corrupt_object", "deleted_object"])
            faults.append(Fault(kind, "versions/*", at_seconds=time))
        faults.append(Fault("kill_all", at_seconds=time + random.uniform(0, 1)))
    return replace(scenario, model="sum", faults=tuple(faults), may_stall=True)
