"""`python skewed_runtime.py OFFSET HANDLER`: the Lambda runtime with a wrong `time.time`."""

import runpy
import sys
import time

if __name__ == "__main__":
    offset_seconds = float(sys.argv.pop(1))
    get_true_time = time.time
    time.time = lambda: get_true_time() + offset_seconds
    runpy.run_module("awslambdaric", run_name="__main__")
