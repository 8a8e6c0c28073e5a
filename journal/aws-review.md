# Review against the documentation of S3, Lambda, EventBridge and obstore

The emulator and the client were written from the same notes, so they can share a mistake. This review compared the client, the handler and the function emulator's Invoke and Runtime APIs with the documentation, and sent scripted S3 responses to obstore 0.12.1 to see what it raises. Nothing here ran on AWS. The store emulator has [its own section](#the-store-emulator).

## Mismatches, all fixed

| Behavior of the platform | What the code did | Now | Source |
| --- | --- | --- | --- |
| A bucket in another region answers 301 without `Location` | obstore's message has no status, so it counted as an outage and ended as a stall | A permanent error that names the region | 1, measured |
| DeleteObjects answers 200 with an error per key | `AccessDenied` was retried as an outage | Permanent. `InternalError` and `SlowDown` are still retried | measured |
| obstore maps every 409 to `AlreadyExistsError` | A 409 on an unconditional PUT, such as a heartbeat, was a permanent error | Retried | measured |
| 501 means that a header is unsupported | Retried as a 5xx | Permanent | measured |
| The bodies of `ExpiredToken` and `SignatureDoesNotMatch` repeat the session token | The body went into the run's reason, its reports and its log | The message is cut before those elements. Lambda and CloudFormation errors keep only their first line | 2 |
| obstore merges `AWS_*` variables into an explicit config | The user's real `AWS_SESSION_TOKEN` was sent to the emulator or MinIO, and `AWS_ENDPOINT_URL_S3` overrode the configured endpoint | A credential provider, and both endpoint keys are set | measured |
| Session credentials of a profile expire | The client froze them at start, so following a long run ended in `ExpiredToken` | They are read again from botocore. obstore's own boto3 provider caches for 30 minutes, which can outlast them | 3 |
| obstore defaults to path-style URLs, which AWS has announced it will retire | Path style | Virtual-hosted on AWS, except for names with a dot, which the certificate does not cover | 3, 4 |
| An idle image function becomes `Inactive`, and the next invocation fails | The run failed at submission | Retried for 2 minutes | 5 |
| awslambdaric catches only `Exception`, and the interpreter joins executor threads at exit | `sys.exit` with a stuck thread would be billed until the timeout | `os._exit` | 6 |
| Environments are reused, with 1,024 descriptors | Reference cycles kept earlier invocations' sockets. Idle connections were unbounded | `gc.collect()` at the start, and at most 512 idle connections | 7, measured |
| Throttled events are retried for 6 hours, and errors twice | Not configured | 15 minutes, no retries | 8 |
| A chain of invocations is stopped | Not configured | `RecursiveLoop=Allow` | 9 |

Measured over 14 jobs on one warm worker with 8 buckets, once each: 80 to 298 descriptors at the end of an invocation without the collection, and 68 to 101 with it. The collection takes 16 ms in a cold process and 100 ms in a warm one. Threads stayed at or below 116. RSS still grew, from 196 to 299 MB (200 to 324 MB before). The cause is glibc's per-thread arenas: with `MALLOC_ARENA_MAX=2`, which the image sets, it went from 190 to 204 MB. Its effect on speed was not measured.

## Checked and correct

| Topic | Finding |
| --- | --- |
| `If-None-Match` | 412 and 409 are both followed by a HEAD, and an absent key is written again (10). No conditional write is multipart |
| 403 and 404 | A 403 is never "absent". The role has an unconditional `s3:ListBucket` (11) |
| ETags | Only compared for equality and sent back in `If-Match`, so multipart and KMS ETags work |
| `RequestTimeout` | Has status 400 and is retried |
| Payloads | An event holds bucket names and counters, never the spec or the listing: a few KB, below every published limit (7) |
| Duplicate and dropped events (8) | Claims make a duplicate exit, and takeovers cover a dropped one |
| Initialization is limited to 10 s (12) | Numba is imported in the handler, after initialization |
| Frozen environments (12) | A request that resumes late is a stale write, which write-once keys make harmless |
| Scheduler | The event is constant, and a repeated or missed tick changes only when work starts |

## The store emulator

Its request path was compared line by line with the API reference of its 12 operations (13). Most mismatches made it more lenient than S3, which can hide a client's bug. None did: the client passes its tests unchanged.

| Behavior of S3 | What the emulator did | Source |
| --- | --- | --- |
| Each key of DeleteObjects counts against the write limit | One write for up to 1,000 keys. A round at 300 shards deletes about 600 keys, which is 2% of one second's limit of 8 buckets (computed), so the earlier figures stand | 14 |
| `LastModified` has whole seconds, in a listing as in HEAD | Milliseconds in listings. So on S3, `list` orders the runs of one second by id | 17 |
| DeleteObjects requires `Content-MD5` or a checksum | Accepted without | 13 |
| `VersionId` and `ETag` restrict a deletion, and `x-amz-write-offset-bytes` appends | Ignored them: it deleted or replaced the object. Now 501 | 13 |
| The checksum header of CompleteMultipartUpload covers the object | Compared it with the XML body, and refused a correct request | 13 |
| `x-amz-mp-object-size` must match, and an empty part list is `MalformedXML` | Ignored; `InvalidPartOrder` | 13, 15 |
| A common prefix must be greater than `start-after` | Returned it if one of its keys was | 13 |
| A page repeats `StartAfter` and `ContinuationToken` | Left them out | 13 |
| `x-amz-checksum-md5` and `-sha512` are verified | Ignored | 13 |
| `MissingContentLength` (411), `EntityTooLarge`, `InvalidDigest`, `XAmzContentSHA256Mismatch` | `InvalidArgument` or `BadDigest` | 16, 17 |
| A bucket name has no `..` and is no IP address | Accepted both | 17 |

Correct as they were: one winner and 412 for `If-None-Match: *`, also on completion of an upload; `If-Match` before `If-None-Match` before `Range`; suffix, open, clipped, unsatisfiable and multiple ranges; byte order, page size and URL encoding of listings; part numbers, order and minimum size; deletion of a missing key; 503 `SlowDown`, which is free.

S3's ETag is a digest of the content, so rewriting the same bytes keeps it, while the emulator's changes. The watchdog detects life by changed ETags. That holds on S3, because each heartbeat contains its time. docs/guides/emulator.md lists the differences that remain. One more is cautious: LIST shares the limit of GET.

## Alarms and account rules

| Decision | Reason |
| --- | --- |
| A metric filter on the outcome lines, and no call to SNS | The functions need no further right or client, and the emulator prints the same lines |
| A second alarm on the watchdog's invocations minus its errors, with missing data as a breach | The watchdog reports missing nights, so nothing would report the watchdog. A damaged schedule fails each invocation too |
| The topic is not encrypted | CloudWatch cannot publish to a topic with the AWS managed key (18), and a message has only the alarm's name and state |
| Tags are in the template | `--print-template` then has them. They count against its 51,200 bytes, so `deploy` checks the size |
| `kms:Decrypt` and `kms:GenerateDataKey` on the buckets' key | A multipart upload needs both (18) |
| x86 stays the default | arm64 has a 20% lower list price, but its image was never built and its speed never measured |
| TCP keep-alive after 60 s | `tcp_keepalive` alone uses Linux's default of two hours, so a synchronous invocation would be silent for up to 15 minutes |
| An error ends the process, and nothing relies on a new environment | Only `/tmp` outlasts the process. Workers write nothing there, and a submission uses directories with random names |

MinIO enforces the role's statements as a session policy in `tests/platforms/aws/test_enforced_policy.py`. That found what matching
sample keys had missed: `registry.keep_count` also deletes a run's marker under `backups/manual-requests/`, which the role did not
allow, so no deletion ever finished. The first guess was a race with the emulator's shutdown, until the function's log showed `AccessDenied`.

## The fixes after commit 785eb06d

Each was compared with excerpts or stored copies of the pages below. None contradicts its source, and none ran on AWS.

| Fix | What the source says | Source |
| --- | --- | --- |
| [`kms:GenerateDataKey` for `--scores`](bugs/aws-permissions-and-alarm.md) | A multipart upload with SSE-KMS needs that and `kms:Decrypt`. The role has both | 19 |
| `FILL` in the watchdog's alarm | An alarm retrieves more periods than it evaluates, and ignores `TreatMissingData` while one of them has data. AWS's page on `FILL` was not found, so that remedy rests on a user's report | 20, 21 |
| The rights of an export | It lists, gets, puts and deletes. Its multipart uploads need only `s3:PutObject` | 19 |
| [`doctor` waits for an inactive function](bugs/doctor-fails-on-inactive-function.md) | Invocations fail until the function is active, for an image with `CodeArtifactUserPendingException`. No duration is stated, so two minutes are a guess | 5 |
| [Another account's Glue catalog is refused](bugs/glue-catalog-id-dropped.md) | Each account has one catalog in a region, and the ARN of a table contains both | 22 |
| [Underscores in a catalog's name](bugs/glue-catalog-with-underscore.md) | The name of an environment variable has only letters, digits and underscores | 23 |
| [Parts of scores are multipart uploads](bugs/paused-score-worker-adds-part.md) | An aborted upload accepts no further part. Aborting needs `s3:AbortMultipartUpload`, and listing needs `s3:ListBucketMultipartUploads` on the bucket. Incomplete uploads are billed | 19 |
| Their checksum | `CompletedPart` has `ChecksumCRC64NVME`. obstore names the algorithm at creation, sends the part's checksum with the part and at completion, and raises an error that has status 200 (measured). An open report of `BadDigest` shows an upload without parts, which is never sent | 24, 25 |

## Known differences that remain

- The emulator delivers a queued event as soon as there is capacity. Lambda backs off from 1 s to 5 minutes (8), so a job above the quota is slower on AWS.
- The emulator has no IAM, no regions and no inactive functions.
- `peak_memory_mb` is the peak of the process, so in a warm environment it includes earlier invocations.

## Sources

1. apache/arrow-rs issue 2795
2. romange/helio issue 15 and raster-foundry/raster-foundry issue 332, which quote the bodies
3. obstore 0.12.1: `auth/boto3.py`, `_store/_aws.pyi`
4. Third-party summaries of AWS's path-style deprecation plan
5. Lambda Developer Guide: "Lambda function states", "Troubleshoot container image issues"
6. awslambdaric: `bootstrap.py`
7. Lambda Developer Guide: "Lambda quotas"
8. Lambda Developer Guide: "How Lambda handles errors and retries with asynchronous invocation"
9. Lambda Developer Guide: "Use Lambda recursive loop detection to prevent infinite loops"
10. AWS SDK reference for S3: `ifNoneMatch`
11. Third-party write-ups of S3's 403 for missing keys
12. Lambda Developer Guide: "Understanding the Lambda execution environment lifecycle"
13. The S3 API reference, as shipped in botocore's service model
14. Apache Hadoop: the documentation of `BulkDelete`, and HADOOP-17935
15. ceph/s3-tests: `test_multipart_upload_empty`
16. Third-party copies of S3's list of error codes
17. Known behavior of S3, for which no page was opened
18. Excerpts of the AWS Knowledge Center: `cloudwatch-configure-alarm-sns`, `s3-large-file-encryption-kms-key` and `lambda-ecr-image`
19. S3 User Guide: "Uploading and copying objects using multipart upload", `doc_source/mpuoverview.md` in awsdocs/amazon-s3-userguide
20. CloudWatch User Guide: "How Alarm State is Evaluated When Data is Missing", `doc_source/AlarmThatSendsEmail.md` in awsdocs/amazon-cloudwatch-user-guide
21. A copy of the answer to "CloudWatch alarm not triggering on missing data", coderapp.vercel.app/answer/72093282
22. Glue Developer Guide: "Specifying AWS Glue resource ARNs", docs.aws.amazon.com/glue/latest/dg/glue-specifying-resource-arns.html
23. Lambda Developer Guide, in Japanese and Korean: docs.aws.amazon.com/ko_kr/lambda/latest/dg/configuration-envvars.html
24. S3 API Reference: `CompletedPart`
25. apache/arrow-rs-object-store issue 709

Three suspicions were checked later, and led to no change. The watchdog has 512 MB on AWS and 1,024 MB in the emulator: its
imports and its client peak at 77 MB (measured), without the specs that it reads. A submission's local join wrote 14.7 bytes
per record to `/tmp` (measured on 2.6 million), which is 235 MB at its limit of 16 million. The emulator already limits
functions to 1,024 descriptors. The copy of a Delta log has no bound, and was not tested near 512 MB.
