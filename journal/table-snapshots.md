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
refused: deletion vectors, delete files, column mapping and renamed columns. Except for column mapping,
they count only in a selected file and in a column that the job reads, so that an old rename blocks no other job.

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
prefixes, outside the root, or committed in between. So the snapshot drives the selection. A pattern is matched
against each live file's real path and against the path that it would have in partition directories.
On a local Delta table of 8,760 files, selecting 365 days took 19.8 s while those paths were built again for each
day, and takes 3.2 s with one index of them; 7 days take 0.4 s (measured once each, on a loaded machine).

Every reader already takes partition values, and the dates that order files, from a file's name. A new attribute
would have had to pass through each of them, so a name that lacks the values gets them as a suffix instead.

## Order

File names are random, so natural order would shuffle the commits. Commit order alone puts an overwritten or
compacted old day last, where the model remembers it best. Files are therefore ordered by time partitions first, and
then by commit. Without a time partition, a rewritten file still moves to the end.

## Without a catalog

The newest metadata file of an Iceberg table can belong to a commit that the catalog rejected. Two files with the
newest version, or two with version 0, show that something like this happened and are refused. A single rejected
file cannot be detected, which is why the input can also be the metadata file that the catalog names.
