"""An Iceberg catalog whose tables can be named by their directories."""

from pyiceberg.catalog.memory import InMemoryCatalog


class HintingCatalog(InMemoryCatalog):
    """Writes a version hint after each commit, as Hadoop's catalog does."""

    def create_table(self, *arguments, **options):
        table = super().create_table(*arguments, **options)
        write_version_hint(table, table.metadata_location)
        return table

    def commit_table(self, table, *arguments):
        response = super().commit_table(table, *arguments)
        write_version_hint(table, response.metadata_location)
        return response


def write_version_hint(table, metadata_location):
    directory, _, name = metadata_location.rpartition("/")
    with table.io.new_output(f"{directory}/version-hint.text").create(overwrite=True) as file:
        file.write(name.encode())
