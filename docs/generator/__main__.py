from docs.generator import FORMATTERS_BY_PATH

for path, format_page in FORMATTERS_BY_PATH.items():
    path.write_text(format_page())
