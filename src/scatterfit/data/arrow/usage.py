"""Which columns are read through Arrow. Importing this module does not load it."""

from scatterfit.config.data import DataConfig
from scatterfit.config.lookups import find_lookup, list_key_names
from scatterfit.config.sql.program import list_input_names
from scatterfit.core.rows import Columns
from scatterfit.data.schema import list_job_steps


def needs_arrow(format_name: str, config: DataConfig, columns: Columns) -> bool:
    """Return whether any column of a file is decoded to Arrow before it is hashed."""
    is_plain = config.has_only_plain_columns and not (config.time or _list_zoned_names(columns))
    is_plain &= not (config.row_id or config.events)
    is_plain &= not columns.features.kept_names
    return format_name not in ("criteo", "csv", "tsv") or not is_plain or columns.list_count > 0


def list_plain_names(config: DataConfig, columns: Columns, has_label: bool) -> list[str]:
    """Return the stored columns of which a job needs nothing but the hash of one field."""
    features = columns.features
    excluded_names = {
        config.weight,
        config.time,
        config.row_id,
        *config.segments,
        *config.derived,
        *features.kept_names,
        *features.fractions,
        *list_input_names(list_job_steps(config, has_label)),
        *list_key_names(config, config.lookups),
        *(field.name for field in features.fields if find_lookup(config, field.name)),
        *_list_zoned_names(columns),
        *(name for field in features.fields for name in field.members),
        *(field.name for field in features.fields[: columns.value_count]),
    }
    names = [
        field.name for field in features.scalar_fields if field.kind in ("numeric", "categorical")
    ]
    return [] if features.is_provisional else [key for key in names if key not in excluded_names]


def _list_zoned_names(columns: Columns) -> list[str]:
    rules = columns.features.value_rules
    return [name for name in rules if rules[name].kind == "zoned_instant"]
