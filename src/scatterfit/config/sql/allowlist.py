"""What an expression may contain, by the names in DuckDB's syntax tree.

Every entry depends on its arguments alone, gives the same bits on every CPU, and returns a value
whose size is a bounded multiple of theirs. That excludes, among others, `ln`, `exp` and `pow` (the
C library selects their code by CPU), `repeat`, `lpad`, `range` and `list_distinct` (hash order).
"""

_OPERATORS = "+ - * / // % & | ~ << >> || ~~ !~~ ~~* !~~* ^@ like_escape not_like_escape"
_NUMBER_FUNCTIONS = "abs ceil ceiling floor greatest least mod round sign sqrt trunc xor"
_STRING_FUNCTIONS = """
    char_length concat contains ends_with instr left len length ltrim position regexp_extract
    regexp_full_match regexp_matches right rtrim starts_with strpos substr substring trim
"""
_TIME_FUNCTIONS = """
    date_diff date_part date_trunc datediff day dayofmonth dayofweek dayofyear epoch epoch_ms hour
    isodow make_date make_timestamp minute month quarter second strptime timezone to_days to_hours
    to_milliseconds to_minutes to_months to_seconds to_timestamp to_weeks to_years try_strptime week
    year
"""
_LIST_FUNCTIONS = """
    array_append array_concat array_contains array_has_all array_has_any array_length
    array_position array_slice array_sort list_append list_concat list_contains list_extract
    list_has_all list_has_any list_position list_slice list_sort list_value
"""
_PLAIN_FUNCTIONS = (_NUMBER_FUNCTIONS, _STRING_FUNCTIONS, _TIME_FUNCTIONS, _LIST_FUNCTIONS)

FUNCTION_GROWTH_FACTORS = {
    **dict.fromkeys(" ".join((_OPERATORS, *_PLAIN_FUNCTIONS, "if")).split(), 1),
    **dict.fromkeys(("lower", "upper", "md5", "nullif"), 2),
    **dict.fromkeys(("strftime", "replace", "regexp_replace"), 16),
    **dict.fromkeys(("split", "split_part", "string_split", "string_to_array"), 17),
}
"""For each function, the size of its result relative to that of its arguments, at most."""

REPLACING_FUNCTIONS = ("replace", "regexp_replace")
MAX_REPLACEMENT_SIZE = 14
"""The bytes of their third argument, for which their growth factor holds."""

CAST_GROWTH_FACTOR = 4
"""Of a cast to a string, in which a list escapes its quotes, or to a list."""

PLAIN_NODE_CLASSES = ("BETWEEN", "CASE", "COMPARISON", "CONJUNCTION")
OPERATOR_TYPES = (
    *("ARRAY_CONSTRUCTOR", "ARRAY_EXTRACT", "ARRAY_SLICE", "COMPARE_IN", "COMPARE_NOT_IN"),
    *("OPERATOR_COALESCE", "OPERATOR_IS_NOT_NULL", "OPERATOR_IS_NULL", "OPERATOR_NOT"),
    "OPERATOR_TRY",
)
FIXED_SIZE_TYPE_NAMES = (
    *("bigint", "bool", "boolean", "date", "decimal", "double", "float", "int", "integer"),
    *("interval", "smallint", "timestamp", "timestamp with time zone", "timestamptz", "tinyint"),
)
VARIABLE_SIZE_TYPE_NAMES = ("list", "string", "text", "varchar")
