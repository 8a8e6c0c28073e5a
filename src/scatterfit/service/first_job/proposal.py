"""Proposes a job file from the schemas of the inputs. The user reviews it before any run."""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from itertools import chain
from typing import Any, NamedTuple

import pyarrow as pa
import tomli_w

from scatterfit.config.data import CRITEO_FIELD_COUNTS, MAX_FIELD_COUNT
from scatterfit.data.schema import ColumnFinder, format_names
from scatterfit.errors import InvalidInputError
from scatterfit.service.first_job.lookups import choose_key, list_version_times
from scatterfit.service.first_job.roles import (
    FEATURE_ROLES,
    OUTCOME_ROLE,
    choose_role,
    collect_fields,
    is_version,
    list_row_ids,
    list_times,
    may_span_rows,
)
from scatterfit.service.first_job.sample_checks import SampleFindings

HEADER = (
    "# Review the columns. Remove each one that is only known after the click,\n"
    "# and list a number under numeric only if its magnitude matters.\n"
)
WINDOW_COMMENT = "# Set each window_seconds to the time within which an event counts.\n"
OPEN_TIME_COMMENT = (
    "# Set {} to the record's own time. For epoch numbers, name a derived column\n"
    "# such as to_timestamp(seconds) or epoch_ms(milliseconds).\n"
)
NO_ROW_ID_COMMENT = (
    "# Without data.row_id, holdout_fraction holds out other rows whenever the features\n"
    "# change. To compare variants of this job, set data.row_id or data.holdout.\n"
)
VERSION_COMMENT = (
    "# A row gets the latest version of {} at or before its data.time. Set delay_seconds\n"
    "# to the time until serving has a version, which for daily snapshots is a day or more.\n"
)
NO_VERSION_COMMENT = "# {} has no time, so its values must not depend on the rows' labels.\n"
ID_PREFIX_NAME = "prefix of the row id"
COUNTER_DIGIT_COUNT = 3
CLICK_WINDOW_SECONDS = (-300, 3600)
OTHER_WINDOW_SECONDS = (-300, 86_400)

Table = dict[str, Any]
InspectTable = Callable[[Table], SampleFindings | None]
"""Samples the rows with a `[data]` table. Returns None if training would refuse them."""


class DescribedInput(NamedTuple):
    pattern: str | Sequence[str]
    file_name: str
    """The file whose columns are used."""
    schemas: Mapping[str, pa.Schema]
    """Of that file and others, by name."""

    def get_fields(self) -> dict[str, pa.Field]:
        if not (schema := self.schemas[self.file_name]):
            raise InvalidInputError(f"{self.file_name}: the input is empty (no columns)")
        return collect_fields(self.file_name, schema)


def format_first_job(
    rows: DescribedInput,
    label: str | None,
    events: Mapping[str, DescribedInput],
    lookups: Mapping[str, DescribedInput],
    inspect_table: InspectTable,
) -> str:
    """Return the TOML of a job on `rows`. Its labels are the column `label` and `events`."""
    fields = rows.get_fields()
    data: Table = {"train": rows.pattern, "holdout_fraction": 0.1}
    labels = list(events)
    if label is not None:
        if (label_index := ColumnFinder(list(fields), rows.file_name).find_index(label)) is None:
            return _format_criteo_job(rows, label, data, lookups)
        labels.insert(0, fields.pop(list(fields)[label_index]).name)
    data["label"] = labels if len(labels) > 1 else labels[0]
    roles: dict[str, list[str]] = defaultdict(list)
    for field in fields.values():
        role = OUTCOME_ROLE if field.name in events else choose_role(field)
        roles[role if len(roles[role]) < MAX_FIELD_COUNT else "too many"].append(field.name)
    if events:
        data |= _describe_join(rows, events)
    _remove_invalid_vectors(data, roles, rows, inspect_table)
    findings, data = _choose_row_id(data, roles, rows, inspect_table)
    for name in findings.outcome_names if findings else ():
        _move_column(roles, name, OUTCOME_ROLE)
    for name in filter(None, (data.get("row_id"), data.get("time"))):
        _move_column(roles, name, None)
    job: Table = {"data": data | _describe_features(roles, rows)}
    comments = [_add_lookup(job["data"], roles, rows, *lookup) for lookup in lookups.items()]
    if len(labels) > 1:
        job["model"] = {"type": "deepfm"}
    return "".join([HEADER, _format_comments(data, roles, findings), *comments, tomli_w.dumps(job)])


def _add_lookup(
    data: Table, roles: dict[str, list[str]], rows: DescribedInput, name: str, table: DescribedInput
) -> str:
    """Add `table` and its features to `data`, and its other columns to `roles`. Return comments."""
    fields = table.get_fields()
    keys = choose_key(name, table.file_name, rows.get_fields(), fields)
    lookup: Table = {"input": table.pattern, "keys": keys}
    data.setdefault("lookups", {})[name] = lookup
    table_roles: dict[str, list[str]] = defaultdict(list)
    for field in fields.values():
        if field.name not in keys.values():
            table_roles[choose_role(field)].append(field.name)
    key = f"data.lookups.{name}"
    comments = [NO_VERSION_COMMENT.format(ascii(key))]
    if time_names := list_version_times(fields):
        comments = [VERSION_COMMENT.format(ascii(key))]
        if len(time_names) > 1 or pa.types.is_integer(fields[time_names[0]].type):
            comments.append(OPEN_TIME_COMMENT.format(ascii(f"{key}.time")))
        lookup["time"] = time_names[0]
        _move_column(table_roles, time_names[0], None)
        if "time" not in data and "events" not in data:
            data |= _describe_time(rows)
            comments += [OPEN_TIME_COMMENT.format(ascii("data.time"))] * ("time" not in data)
            _move_column(roles, data.get("time", ""), None)
    for option, names in _describe_features(table_roles, table).items():
        if option == "spellings":
            data[option] = data.get(option, {}) | {f"{name}.{n}": s for n, s in names.items()}
        else:
            data[option] = [*data.get(option, ()), *(f"{name}.{column}" for column in names)]
    for role, names in table_roles.items():
        if role not in FEATURE_ROLES:
            roles[role] += (f"{name}.{column}" for column in names)
    return "".join(comments)


def _format_criteo_job(
    rows: DescribedInput, label: str, data: Table, lookups: Mapping[str, DescribedInput]
) -> str:
    """Only Criteo text needs no column that is named `label`."""
    schema = rows.schemas[rows.file_name]
    is_criteo = len(schema) == 1 + sum(CRITEO_FIELD_COUNTS) and schema.names[0] in ("0", "1")
    if is_criteo and not lookups:
        return "# Criteo text needs no column names.\n" + tomli_w.dumps({"data": data})
    raise InvalidInputError(
        f"{rows.file_name}: no column is named {label!r}: pass --label with one of "
        f"{format_names([field.name for field in rows.get_fields().values()])}, or "
        "--events LABEL=INPUT if the clicks are a separate stream. Text without a header needs a "
        "job file with data.column_names"
    )


def _describe_features(roles: Mapping[str, list[str]], rows: DescribedInput) -> Table:
    """A column that one of the schemas lacks is optional."""
    features = {role: roles[role] for role in FEATURE_ROLES if roles.get(role)}
    if not features:
        raise InvalidInputError(f"{rows.file_name}: no column besides the label can be a feature")
    fields = rows.get_fields()
    data: Table = {}
    if versions := [name for name in features.get("categorical", ()) if is_version(fields[name])]:
        data["spellings"] = dict.fromkeys(versions, "distinct")
    shared_names = set(fields).intersection(
        *(collect_fields(name, other) for name, other in rows.schemas.items() if any(other.names))
    )
    if optional_names := [name for name in chain(*features.values()) if name not in shared_names]:
        data["optional_columns"] = optional_names
    return data | features


def _describe_join(rows: DescribedInput, events: Mapping[str, DescribedInput]) -> Table:
    """The key is the most specific row id that the rows and all streams have."""
    candidates = list_row_ids(rows.get_fields())
    finders = {
        name: ColumnFinder(list(stream.get_fields()), stream.file_name)
        for name, stream in events.items()
    }
    keys = [k for k in candidates if all(f.find_index(k) is not None for f in finders.values())]
    if not keys:
        raise InvalidInputError(
            f"{rows.file_name}: the rows and the events share no column such as 'impression_id'; "
            "write a job file with data.row_id and data.events.LABEL.key"
        )
    tables = {
        name: {
            "input": stream.pattern,
            "key": list(stream.get_fields())[finders[name].find_index(keys[0]) or 0],
            **_describe_time(stream),
            "window_seconds": (
                CLICK_WINDOW_SECONDS if "click" in name.lower() else OTHER_WINDOW_SECONDS
            ),
        }
        for name, stream in events.items()
    }
    return {**_describe_time(rows), "row_id": keys[0], "events": tables}


def _describe_time(stream: DescribedInput) -> Table:
    """A wrong time loses labels, so the key stays open if the column or its unit is ambiguous."""
    fields = stream.get_fields()
    if not (names := list_times(fields)):
        raise InvalidInputError(f"{stream.file_name}: a join needs times, but no column has any")
    is_clear = len(names) == 1 and not pa.types.is_integer(fields[names[0]].type)
    return {"time": names[0]} if is_clear else {}


def _remove_invalid_vectors(
    data: Table, roles: dict[str, list[str]], rows: DescribedInput, inspect_table: InspectTable
) -> None:
    """A type does not tell whether all lists of a column have one length, but a sample does."""
    for name in list(roles.get("vectors", ())):
        if inspect_table(data | _describe_features({"vectors": [name]}, rows)) is None:
            _move_column(roles, name, "lists of numbers that are no vectors of one length")


def _choose_row_id(
    data: Table, roles: Mapping[str, list[str]], rows: DescribedInput, inspect_table: InspectTable
) -> tuple[SampleFindings | None, Table]:
    """Return `data` with a `row_id`, by which all variants of the job hold out the same rows.

    Training keeps one row of each id. So the name must declare a row's id, and the sample must not
    contradict it. Most names allow shared ids, and a counter may restart in another file or on
    another day. Only all rows can rule that out.
    """
    features = _describe_features(roles, rows)

    def may_be_counter(name: str) -> bool:
        """The values of a counter's nearby rows differ only in their last digits."""
        column = '"{}"'.format(name.replace('"', '""'))
        derived = {ID_PREFIX_NAME: f"left(CAST({column} AS VARCHAR), -{COUNTER_DIGIT_COUNT})"}
        findings = inspect_table(data | features | {"row_id": ID_PREFIX_NAME, "derived": derived})
        return findings is None or findings.has_shared_ids

    for name in () if "row_id" in data else list_row_ids(rows.get_fields()):
        findings = inspect_table(data | features | {"row_id": name})
        if findings is None or findings.has_shared_ids:
            continue
        if findings.is_exact or not (may_span_rows(name) or may_be_counter(name)):
            return findings, data | {"row_id": name}
    return inspect_table(data | features), data


def _move_column(roles: dict[str, list[str]], name: str, role: str | None) -> None:
    for names in roles.values():
        if name in names:
            names.remove(name)
    if role is not None:
        roles[role].append(name)


def _format_comments(
    data: Table, roles: Mapping[str, list[str]], findings: SampleFindings | None
) -> str:
    comments = [
        f"# Left out as {role}: {', '.join(map(ascii, names))}\n"
        for role, names in roles.items()
        if names and role not in FEATURE_ROLES
    ]
    if "events" in data:
        comments.append(WINDOW_COMMENT)
        tables = {"data": data} | {f"data.events.{n}": t for n, t in data["events"].items()}
        keys = (f"{prefix}.time" for prefix, table in tables.items() if "time" not in table)
        comments += (OPEN_TIME_COMMENT.format(ascii(key)) for key in keys)
    if "row_id" not in data:
        comments.append(NO_ROW_ID_COMMENT)
    elif findings and findings.has_shared_ids:
        comments.append(f"# Different rows share a {data['row_id']!a}, and only one would count.\n")
    return "".join(comments)
