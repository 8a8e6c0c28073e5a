"""The training and evaluation rounds of workers that hold no replica."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cached_property, partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from scatterfit.core.buffers import Buffer, join_parts, split_parts
from scatterfit.core.intercept import InterceptFit
from scatterfit.core.model import WorkingSet
from scatterfit.core.rows import RowBatch
from scatterfit.protocol.sections import Header, PayloadSizes, Section
from scatterfit.protocol.topology import Step, Task
from scatterfit.protocol.working_set_graphs import UPDATE_PATH
from scatterfit.worker.prefetch import RowKey
from scatterfit.worker.rounds.evaluation import EvaluationRound
from scatterfit.worker.rounds.round import Round
