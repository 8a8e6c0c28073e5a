"""With this directory in `PYTHONPATH`, Python traces each worker and the benchmark's client."""

import os
import sys

if "AWS_LAMBDA_RUNTIME_API" in os.environ:
    from benchmarks.timeline.tracing import trace_worker

    trace_worker()
elif "benchmarks.fortnight" in sys.orig_argv:
    from benchmarks.timeline.tracing import trace_client

    trace_client()
