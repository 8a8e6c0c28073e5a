# Deployment

Nothing here ran on AWS or Docker. `docs/guides/aws.md` lists the substitutes.

## Retained buckets

`--remove` must keep the models, and the next `deploy` then meets buckets that exist.

| Option | Outcome |
| --- | --- |
| Names that CloudFormation generates | The next stack gets new, empty buckets |
| A second stack for the buckets | `--remove` leaves a stack behind, and there are two to update |
| Static names and a change set with `ImportExistingResources` | Chosen. CloudFormation's guide on automatic import requires a literal name and `DeletionPolicy: Retain` |

Literal names need the account and the region. The image URI contains both, so `--print-template` makes no call and prints exactly what `deploy` sends.

## One schedule

The first design had one EventBridge schedule per job, with the job in its input. A change of the job would then need a stack update, and a night whose logs are late would be lost. Schedules are instead records in the store, which the watchdog's tick reads, on AWS and on the emulator alike.

## Listing the log buckets

A prefix condition on `s3:ListBucket` would hide the other key names. But submission sends HEAD for a path before it treats it as a directory, and needs 404 there. The role therefore lists the whole bucket and reads only the named locations.

## Numba on a read-only file system

Numba tests a cache directory by writing to it, and raises at import if none is writable, even when the cache is complete.

| Option | Outcome |
| --- | --- |
| An empty cache in `/tmp` | Every cold start compiles |
| A custom locator that skips the test | Subclasses private classes, and a cache miss, such as a kernel in user code, raises on saving |
| Copy the built cache to `/tmp` in the entry point | Chosen. 752 KB in 6 ms (measured once, warm page cache). A miss only costs a compilation |

The cache key includes the CPU name and features, so both are fixed. Setting only `NUMBA_CPU_NAME` leaves the host's features in the key. The test resets every source file's modification time after the build, since layers do not keep them exactly.

A wrong guess in the test: a Runtime API mock that sent only the request id and the deadline made awslambdaric's native client exit without a message. With `Content-Type` and the function ARN added, it runs.
