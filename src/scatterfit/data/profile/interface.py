"""What a member of the input profile provides. Imports no kernel."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec

from scatterfit.config.data import DataConfig
from scatterfit.config.model import ResolvedTraining
from scatterfit.core.profile import InputProfile
from scatterfit.core.rows import RowBatch
from scatterfit.core.set_aside import SetAsidePlan
from scatterfit.core.statistics import Statistics

Value = TypeVar("Value")
Value_co = TypeVar("Value_co", covariant=True)


class ProfiledTask(NamedTuple):
    """A training task of the first epoch."""

    data: DataConfig
    plan: SetAsidePlan
    round_index: int
    shard_index: int


class ProfiledRun(NamedTuple):
    """A run whose training rounds are complete."""

    data: DataConfig
    training: ResolvedTraining
    history: Sequence[Statistics]


class RowCounter(Protocol[Value_co]):
    """Counts one attempt at one task. The value must not depend on the division into batches."""

    def add_rows(self, batch: RowBatch) -> None:
        """`batch` has the next trained rows, and the `observations` of all decoded rows."""

    def get_value(self) -> Value_co | None:
        """Return what was counted, or None for nothing. Its size must not grow with the rows."""


class ProfileMember(ABC, Generic[Value]):
    """One kind of count. `members.py` lists all of them."""

    name: str
    """Its key in an `InputProfile`."""
    value_type: type[Value]
    """Any type that msgspec can store as JSON, so floats must be finite."""
    counts_sampled_rows = False
    """Whether its counter gets only the rows that negative sampling keeps."""

    @abstractmethod
    def create_counter(self, task: ProfiledTask) -> RowCounter[Value] | None:
        """Return None if the job does not need this member."""

    @abstractmethod
    def merge_values(self, values: Sequence[Value]) -> Value:
        """Combine one or more values: a shard's in round order, and then all in shard order."""

    def finish_value(self, value: Value, run: ProfiledRun) -> Value | None:
        """Return what the result stores of the total `value`, or raise `InvalidInputError`."""
        return value

    def get_value(self, profile: InputProfile) -> Value | None:
        """Return this member's part of `profile`, or None if it has none."""
        if self.name not in profile:
            return None
        return msgspec.convert(profile[self.name], self.value_type, str_keys=True)
