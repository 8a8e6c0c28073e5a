"""What an expression may contain, by the names in DuckDB's syntax tree.

Every entry depends on its arguments alone and gives the same bits on every CPU. That excludes `ln`,
`exp`, `pow` and the trigonometric functions, whose code the C library selects by CPU.
"""

_OPERATORS = "+ - * / // % & | ~ << >> || ~~ !~~ ~~* !~~* ~~~ ^@ @ && <@ @> <-> <=> ->> if"
_NUMBER_FUNCTIONS = """
    abs add binom bit_count ceil ceiling degrees divide even factorial fdiv floor fmod gcd greatest
    hash isfinite isinf isnan lcm least mod multiply pi radians round round_even roundbankers sign
    signbit sqrt subtract trunc xor
"""
_STRING_FUNCTIONS = """
    ascii bit_length char_length character_length chr concat contains damerau_levenshtein decode
    editdist3 encode ends_with from_base64 from_hex hamming ilike_escape instr jaccard
    jaro_similarity jaro_winkler_similarity left left_grapheme len length length_grapheme
    levenshtein like_escape ltrim md5_number md5_number_lower md5_number_upper mismatches
    not_ilike_escape not_like_escape octet_length ord overlay parse_dirname parse_dirpath
    parse_filename position prefix regexp_extract regexp_full_match regexp_matches reverse right
    right_grapheme rtrim starts_with strip_accents strlen strpos substr substring
    substring_grapheme suffix trim typeof unhex unicode url_decode uuid_extract_timestamp
    uuid_extract_version
"""
CALENDAR_FUNCTIONS = """
    century day dayname dayofmonth dayofweek dayofyear decade epoch era hour isodow isoyear
    last_day microsecond millennium millisecond minute month monthname quarter second week weekday
    weekofyear year yearweek
""".split()  # noqa: SIM905
TIME_FUNCTIONS = """
    date_add date_diff date_part date_sub date_trunc datediff datepart datesub datetrunc
    days_in_month epoch_ms epoch_ns epoch_us julian make_date make_time make_timestamp
    make_timestamp_ms make_timestamp_ns make_timestamptz nanosecond strptime time_bucket timezone
    timezone_hour timezone_minute to_centuries to_days to_decades to_hours to_microseconds
    to_millennia to_milliseconds to_minutes to_months to_quarters to_seconds to_timestamp to_weeks
    to_years try_strptime
"""
_LIST_OPERATIONS = """
    any_value append apply avg bit_and bit_or bit_xor bool_and bool_or cat concat contains
    cosine_distance cosine_similarity count distance distinct dot_product element extract filter
    first grade_up has has_all has_any histogram indexof inner_product intersect last length mad max
    median min mode negative_dot_product negative_inner_product pack pop_back pop_front position
    prepend product push_back push_front reduce reverse reverse_sort select slice sort stddev_pop
    stddev_samp sum transform unique value var_pop var_samp where zip
"""
"""Each is allowed with the prefixes `list_` and `array_`."""
_NESTED_FUNCTIONS = """
    apply cardinality element_at filter flatten grade_up map map_concat map_contains
    map_contains_entry map_contains_value map_entries map_extract map_extract_value
    map_from_entries map_keys map_values reduce row struct_concat struct_contains struct_extract
    struct_extract_at struct_insert struct_keys struct_pack struct_position struct_update
    struct_values json json_array_length json_contains json_exists json_extract json_extract_path
    json_extract_path_text json_extract_string json_merge_patch json_type json_valid json_value
"""
_PLAIN_FUNCTIONS = (
    *f"{_OPERATORS}{_NUMBER_FUNCTIONS}{_STRING_FUNCTIONS}".split(),
    *f"{TIME_FUNCTIONS}{_NESTED_FUNCTIONS}".split(),
    *CALENDAR_FUNCTIONS,
    *(f"{prefix}_{name}" for name in _LIST_OPERATIONS.split() for prefix in ("list", "array")),
)
_FUNCTIONS_BY_GROWTH_FACTOR = {
    2: "base64 hex lcase lower md5 nullif regexp_escape sha1 to_base64 to_hex ucase upper",
    4: """array_to_json array_to_string concat_ws json_array json_object json_quote json_structure
        list_string_agg nfc_normalize row_to_json sha256 to_json translate url_encode""",
    8: "bin from_json from_json_strict json_keys json_transform to_base to_binary",
    16: "regexp_replace replace strftime",
    17: """parse_path regexp_extract_all regexp_split_to_array split split_part str_split
        str_split_regex string_split string_split_regex string_to_array""",
}
SIZE_ARGUMENTS = {
    **dict.fromkeys(("repeat", "lpad", "rpad", "list_resize", "array_resize"), slice(1, 2)),
    **dict.fromkeys(("format", "printf"), slice(0, 1)),
    **dict.fromkeys(("range", "generate_series"), slice(0, 2)),
}
"""The arguments that must be literals, because the numbers in them are the growth factor."""

FUNCTION_GROWTH_FACTORS = dict.fromkeys((*_PLAIN_FUNCTIONS, *SIZE_ARGUMENTS), 1) | {
    name: factor for factor, names in _FUNCTIONS_BY_GROWTH_FACTOR.items() for name in names.split()
}
"""For each function, the size of its result relative to that of its arguments."""

REPLACING_FUNCTIONS = ("replace", "regexp_replace")
"""Their growth factor rises with the size of the third argument, which must be a literal."""

CAST_GROWTH_FACTOR = 4
"""Of a cast to a string, in which a list escapes its quotes, or to a nested type."""
LAMBDA_GROWTH_FACTOR = 8
"""An estimate, because the body of a lambda is evaluated once for each element of a list."""

PLAIN_NODE_CLASSES = ("BETWEEN", "CASE", "COLLATE", "COMPARISON", "CONJUNCTION", "LAMBDA")
OPERATOR_TYPES = (
    *("ARRAY_CONSTRUCTOR", "ARRAY_EXTRACT", "ARRAY_SLICE", "COMPARE_IN", "COMPARE_NOT_IN"),
    *("OPERATOR_COALESCE", "OPERATOR_IS_NOT_NULL", "OPERATOR_IS_NULL", "OPERATOR_NOT"),
    *("OPERATOR_TRY", "STRUCT_EXTRACT"),
)
VARIABLE_SIZE_TYPE_NAMES = ("blob", "json", "list", "map", "string", "struct", "text", "varchar")
