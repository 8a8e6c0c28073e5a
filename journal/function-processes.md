# Enforcing Lambda's limits on plain processes

The function emulator must give 300 processes a CPU share, a memory limit and a lifetime, on a
laptop or in a container: no root, no cgroups. It must also leave nothing behind when it is killed.
Figures are measured on a 32-core AMD EPYC virtual machine that had other load. Options without
figures were rejected by reasoning and not built.

## CPU share and memory

| Option | Verdict |
| --- | --- |
| cgroup `cpu.max` and `memory.max` | Exact, but they need root or delegation |
| CPU affinity | Cannot express 1.7 vCPUs, and pins 300 workers badly on 32 cores |
| `RLIMIT_AS` | Counts address space, which LLVM and thread stacks reserve without using, and raises `MemoryError` where Lambda kills |
| A supervisor loop with SIGSTOP, SIGCONT and SIGKILL | Chosen |

Every 20 ms the loop reads each process's CPU clock (one system call, in nanoseconds) and charges a
token bucket that holds 100 ms of the share. An overdraft is repaid in full, so a late check does
not raise the long-run share. Memory is checked against `VmHWM`, not the current RSS, so a spike
between two checks still kills the worker.

CPU seconds per billed second of a busy warm handler, three invocations of about 1.5 s each. The
excess is the 100 ms of initial credit.

| Memory | Share | Measured |
| --- | --- | --- |
| 442 MB | 0.25 | 0.270, 0.267, 0.274 |
| 885 MB | 0.50 | 0.530, 0.531, 0.539 |
| 1,769 MB | 1.00 | 0.998, 0.998, 0.998 |

Supervising 300 sleeping workers first took 0.205, 0.205 and 0.212 of a core. That version opened
`/proc/PID/status` for all workers in one pass, on the loop that also times their transfers. With
the file kept open and a fifth of the workers checked on each tick, it took 0.160, 0.162 and 0.191.
The two changes were measured together and the versions were not alternated, so the gain is only
indicative. The reason to keep them is the shorter pause.

Starting 300 environments from one sequential client took 1.9 to 2.2 s, cold-start delays included.
Meanwhile an Invoke request took 3 to 4 ms at the median and 62 ms at most (six runs).

## No process left behind

`PR_SET_PDEATHSIG` needs code between fork and exec, which rules out vfork, and it does not cover a
worker's children. Instead each worker inherits the read end of a pipe, set up with `O_ASYNC`,
`F_SETSIG` = SIGKILL and its process group as the owner. When the emulator dies, the kernel closes
the write end and kills the group, suspended processes included. After SIGKILL of the emulator,
300 workers were gone in 0.24 to 0.27 s.

## The emulated behavior at commit 6e5fc39a

| Aspect | Behavior |
| --- | --- |
| Invocation types | `Event` (up to 1 MB), `RequestResponse` (up to 6 MB) and `DryRun`. Nothing is retried |
| Concurrency | Above the quota, `RequestResponse` gets 429, and `Event` waits in a queue |
| Cold start | A log-normal delay (minimum 0.1 s, median 0.25 s, p99 1 s) precedes the real imports |
| Warm start | An idle environment is suspended with SIGSTOP, and can be reused for 120 s |
| Runtime API | A second request for the next event gets the unanswered one again, with the same deadline |
| CPU | One vCPU per 1,769 MB, enforced every 20 ms, with credit for at most 100 ms of idle time |
| Memory | The process is killed if its peak RSS exceeds the limit. This is checked about every 100 ms and at the end |
| Lifetime | The process is killed at the limit, counted from the delivery of the event. Initialization may take the lifetime plus 10 s |
| Open files | Up to 1,024 |
| Environment variables | Its own access key, `AWS_LAMBDA_*`, single-threaded BLAS, and the emulator's `PYTHON*`, `NUMBA_*` and `LD_LIBRARY_PATH`, and for a private certificate authority `SSL_CERT_*` and `AWS_CA_BUNDLE` |
| Bill | The configured memory times the duration in whole milliseconds, with the cold start. It is charged to the payload's `run_id` |

## Sharing one emulator between commands

The first plan was a shared `flock` per client, with the emulator polling for an exclusive one. But
a leaving client must know whether it was the last, to wait for the shutdown, and its probe cannot
tell another client's lock from another probe. Clients now hold a connection to a Unix socket, and
the emulator alone counts them. The first client connects before it starts the emulator, so the
emulator notices its death at any later time. Starting both servers takes 0.5 to 0.6 s, and stopping
them 0.1 to 0.2 s.

The last client first waited for the end of its connection as proof of the emulator's exit. On two
cores a test then found the directory still locked, most likely because an exiting process
releases its files one at a time. The client now waits on a pidfd.

## Events above the quota

Lambda [returns a throttled event to its queue](https://docs.aws.amazon.com/lambda/latest/dg/invocation-async-error-handling.html)
and retries after 1 s to 5 minutes. The emulator starts it as soon as there is capacity, so a job
under a low quota is faster here than it would be on Lambda.
