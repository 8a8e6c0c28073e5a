# Bytes in transit, and uploads

## The problem

A proxy between scatterfit and MinIO inverted single bits.

- PUTs had no checksum. A bit in a slice committed a damaged version, a bit in a manifest left a
  run that no command could open, and a bit in the copy of a local log changed the model.
- A range of a log has no checksum. A bit in a label changed the model with exit status 0. A bit in
  a delimiter failed the run and blamed the file, or became a skipped row.
- One failed part restarted a whole multipart upload, and the retry timeout of 30 s counted from the
  first byte. So the second error in a long upload ended the submission.
- A killed submission left objects without a spec, which `prune --all` never listed.

## The checksum of a PUT

Client CPU for 48 PUTs of 8 MiB to MinIO on loopback, on an EPYC with SHA extensions, measured three
times in alternation on a busy machine:

| Option | CPU seconds per GB | Added | MinIO rejects an altered body |
| --- | --- | --- | --- |
| None | 0.42, 0.44, 0.48 | | No |
| **CRC-64/NVME** | 0.50, 0.49, 0.54 | 0.06 | Yes |
| SHA-256 header | 1.32, 1.29, 1.33 | 0.87 | Yes |
| Signed payload | 1.32, 1.40, 1.36 | 0.91 | Yes |

The first assumption was that obstore offers only SHA-256. Version 0.12.1 also has CRC-64/NVME. It
has no header per request, so CRC-32 or MD5 would need another client in the workers.

The 300-worker Calder job stores about 29 GB. Projected, the CRC adds 2 CPU seconds to it and
SHA-256 25, which is 0.08 s on each worker's critical path. Both are under a tenth of a cent, but
SHA-256 is several times slower again on CPUs without the extensions. The price of the CRC is that a
server which predates it may ignore the header. MinIO of January 2025 verifies it. Real S3 was not
tested; its documentation lists the algorithm.

The emulator needs its own implementation. Measured per GB: `awscrt` 0.03 s, `anycrc` 0.12 s, and
`fastcrc` lacks this polynomial. `awscrt` has 13 MB and botocore changes its behavior when it finds
it, so the emulator uses `anycrc`.

## Reads of logs

S3 has no checksum of an arbitrary range, and users' files have none that we wrote. Over plain HTTP
a range is therefore read until two consecutive reads have the same XXH3-128. The reads are
sequential and only the digest is kept, so memory stays the same. Every listing is repeated too, because
a bit in a key or a size drops rows or invents records: see `bugs/listing-bit-error-adds-missing-input.md`.

| How the emulator counts as protected | Outcome |
| --- | --- |
| A checksum in each response | Rejected. The server would have to read what it now passes to `sendfile`, and both sides would pay in every fault-free run |
| A key in the platform file | Rejected for readers. Fault rules belong to the server, and files are written by hand. The planner uses such a key for local files, which it plans without a store |
| **A response header, absent while a `corrupt_body` rule exists** | Free. Its value is the ETag, so metadata copied to another store does not count |

Confirmation does not detect a fault that alters the same bit in two consecutive reads.

## Malformed ranges

On any transport, a parser error or a skipped row is checked against a second download. Confirming
every read whenever `max_skipped_row_count` is positive would double the traffic of clean logs.
Instead such jobs keep a digest of each range (0.02 s per GB, measured) and download again only when
a row is skipped. Other jobs hash nothing, and repeat the attempt after an error.

- gzip reports damage only at the end of a member, after its rows have gone into parts. So staging
  repeats from the checkpoint at which the attempt started, not from its latest one.
- Two caches returned the damaged bytes to the second attempt: the prefetched headers and the Parquet
  footers. A header is now served once, and a new attempt empties the footer cache.
- Checkpoints are written once. If damage passes a protected transport, is detected only after a
  checkpoint, and the worker then dies, its successor continues from that checkpoint. This needs the
  same failure of TLS that would also let a changed label pass.

## Large uploads

obstore's own retries do not cover status 400, it cannot send a single part, and it cannot list
uploads. The client therefore uses boto3 for files above 16 MiB, with a CRC-32 per part. Each request
gets at least 8 attempts, however long they take.

| 1.5 GB to MinIO on three shared cores, measured | Seconds | Client CPU seconds |
| --- | --- | --- |
| obstore, no checksum | 5.0, 4.3, 4.6 | 2.9, 2.2, 2.5 |
| boto3, which signs the payload by default over HTTP | 6.0, 6.8, 7.1 | 6.7, 6.4, 7.7 |
| **boto3, unsigned payload** | 4.7, 5.3, 3.6 | 3.8, 4.2, 3.7 |

## Interrupted uploads

| Option | Outcome |
| --- | --- |
| Delete after a fixed age | A short age destroys a slow upload, and a long one keeps garbage. It remains, at one day, where there is no lease |
| A tombstone that `prune` and the client both try to create | Safe, but it has to stay for ever |
| **A lease, a heartbeat and a completion marker** | Each side writes its key and then reads the other's, so one of them notices. Nothing remains |

`prune` watches the heartbeat for 14 s instead of comparing clocks. A client that was only suspended
finds its lease gone and uploads again under a new run id. MinIO returns no uploads for the prefix
`runs/`, only for a whole key or for none, so the whole bucket is listed. That listing includes the
uploads of MinIO's other buckets; an abort names the bucket, so it cannot affect them.

A client that dies in the milliseconds between its spec and its first control record still leaves
objects. They are kept, because a scheduled submission may activate that spec later.
