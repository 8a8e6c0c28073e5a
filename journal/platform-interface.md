# The platform interface and the order of the packages

## Problem

The client knew its two platforms by a flag. `is_emulated` was tested in seven places of the client and the planner, and six modules outside the emulator imported it. A third platform would have needed an edit in each of them. The import graph showed three more problems: the client imported the worker to name an invocation, `service/` and `nightly/` imported each other, and the AWS deployment imported the schedules above it.

## The interface

`Platform` in `platforms/interface.py` supplies the store, the uploader, the launcher, the limits, the prices and the usage. `AwsPlatform` implements it for S3 and Lambda. `EmulatedPlatform` is its subclass, because the emulator has the same APIs and adds only metering and a report of the invocations. The flag remains a key of the platform file, and only `platforms/selection.py` reads it on the client.

| Option | Result |
| --- | --- |
| A `Protocol` | Rejected. Usage from the workers' reports, no fleet report and the planner's model of S3 are right for most platforms, and a base class can supply them. A new platform implements four methods. |
| A platform that also starts its servers | Rejected. The local emulator has no buckets and no endpoints until it runs, so every attribute would be optional. `open_platform` starts it, and `describe_environment` plans without it. |
| A registry of platform types in the platform file | Not built. No third platform exists, and the API accepts an object. |

The flag had three meanings, which are now separate: the bill is metered (`is_metered`), the functions see the client's files and kernel cache (`shares_client_disk`), and the workers share the client's cores (`describe_environment`).

`tests/platforms/test_toy_platform.py` adds a platform with a dictionary as its store and asyncio tasks as its functions. It trains to the reference digest, and its own prices and limits appear in the plan, the bill and the report. The workers still meter `limits.max_cost_usd` at AWS prices, from which the constants in `fleet/meter.py` are derived.

## The order

| Option | Result |
| --- | --- |
| `nightly/` above `service/` | The first plan, and a wrong guess. `train` needs warm starts and promotion, so these would have become a third package. The function's entry point, whose path is fixed as `service.handler`, would still have imported upwards, as a permanent exception to the contract. |
| `nightly/` below `service/` | Chosen. `nightly/` keeps the records and decisions, which need only a store. The five modules that need a connection or a model moved to `service/`. The order has no exception. |

`service/` then had 30 modules, so it is grouped by the life of a run: `preparation/`, `runs/`, `scheduling/` and `report/`. The API and the entry point stay at its top.

The planner still imports the worker, because it predicts the worker's own memory budget and polling intervals instead of restating them. The measured latencies of S3 moved from the emulator to `core/latency.py`, since the planner and the simulation use them too.

The contracts count imports under `TYPE_CHECKING`, because a cycle in the annotations is a cycle for the reader too. The one exception is the array annotations in `core/rows.py`, which name NumPy without importing it.
