# Reading Delta Lake and Iceberg tables

## Problem

Read as a directory, a Delta table with one update and one compaction gave 4,000 rows instead of 2,000, and a
calibration of 0.32 instead of 0.94 (measured). Refusing tables made that safe, but then every night needed an
export job in front of the training.

## Who reads the rows

| Option | Result |
| --- | --- |
| The libraries scan the table on the client | Honors deleted rows, but every row passes through one machine |
| The libraries scan on the workers | Loses splitting by row group, and adds their import to every cold start |
| The libraries only list the snapshot (chosen) | Workers read plain Parquet files, frozen by ETag like any others |

The first two were not built. The price of the third is that whatever changes the meaning of a file's rows must be
refused or done by the reader. Deletion vectors and delete files are refused, but only in a selected file.

## Columns

At first files were read by name, and a renamed column was refused if the schema of the file's snapshot differed. That
guess failed three ways (measured): an expired snapshot has no schema, so one old rename blocked the table for good;
writers store `ad-id` as `ad_x2Did`; and a dropped column's values came back.

| Option | Result |
| --- | --- |
| Freeze a name mapping per file | Needs every footer at submission, and grows with 240,000 files. Not built |
| Freeze the ids of the job's columns | The gate reads the holdout with the incumbent's columns, which may be others. Not built |
| Freeze the table's Arrow schema once, and a key of 10 characters per file (chosen) | Both libraries export it with field ids or physical names, so one projection serves both, and workers need only pyarrow |

The schema also gives types to partition values, and widens old `float` and `int` files as the libraries do. It costs
about 180 lines, more than the guess that it replaced. Random histories found one fault in it: after a column takes the
name of a dropped one, the name mapping can give one field to two columns of a file without ids. PyIceberg reads the
first, which may be the dropped one, so such a file is refused, as is text where the table has another type.

## Who reads the metadata

Both libraries have their own S3 clients, with their own credential chains. PyIceberg's `StaticTable` also merges
the table's properties over the caller's, so a table could set `s3.endpoint`, or name a class to import in
`py-io-impl`. Neither client repeats reads over plain HTTP. So all metadata goes through scatterfit's client: as a
`FileIO` for PyIceberg, and for Delta as a temporary copy of the log from its last complete checkpoint. That
checkpoint comes from the listing, because `_last_checkpoint` can change between the listing and the read.

PyIceberg takes an unexpected end of an Avro file for its regular end, so the number of manifest entries is checked
against the snapshot's summary.

## Selection and partition values

Filtering a listing by the snapshot would silently lose live files that the listing lacks: those under random
prefixes, outside the root, or committed in between. So the snapshot drives the selection. Patterns were first
matched against each file's real path and the path that it would have in partition directories. After a change of
the partition fields, that selected 5,000 of a day's 20,000 rows (measured). Now `key=value` is a condition on the
metadata. Refusing every file without the field would block all date ranges after such a change, so the column bounds
of an older Iceberg file decide where they can. For 240,000 files in 365 days, selecting every day from the index takes
0.2 s. Sorting the whole table in advance took 12.9 s, so only selected files are sorted (measured once each, on a loaded
machine). Values are compared with the column's type, and a table is opened whenever a pattern reaches its root, because
both comparisons of text lost files: see `bugs/padded-partition-omits-newer-files.md` and `bugs/glob-omits-whole-table.md`.

Every reader already takes partition values, and the dates that order files, from a file's name. A new attribute
would have had to pass through each of them, so a name that lacks the values gets them as a suffix instead.

## Order

File names are random, so natural order would shuffle the commits. Commit order alone puts an overwritten or
compacted old day last, where the model remembers it best. Files are therefore ordered by time partitions first, and
then by commit. Without a time partition, [the log](bugs/several-rewritten-files-are-trained-last.md) gives the position of a rewritten file.

## Without a catalog

The newest metadata file of an Iceberg table can belong to a commit that the catalog rejected. Two files with the
newest version show that, and are refused. Looking for a second version 0 missed a recreated table that deletes old
metadata (600 rows instead of 40, measured), so the files at repeated versions and at the ends of each sequence are
read, and must have one table UUID and no later time. A single rejected file is the same on disk as a committed one.
Refusing all directories would be exact, but would break every job that names one. So the input can name the catalog,
which only supplies the metadata location. Its settings stay in PyIceberg's configuration, outside the stored job.

A marker directory that may not be listed was skipped, which trained on 300 rows of a table of 100 (measured). Refusing
every such directory would break all credentials that are limited to a prefix, so it is refused only where the files
have a table's layout.
