"""One tenant sends requests of 25 MB, values of 1 MiB and new field names. The others must keep an ingest p99 of 300 ms.

CONTROL=1 makes it send only trickling bodies.
"""
from cluster import IS_CONTROL, run_case
from scenario import run_scenario


def check_large_requests() -> tuple[bool, str]:
    return run_scenario(range(4, 5), "ingest p99, ms|429s", "--scenario", "awkward", "--peak-rate", "60000", *(["--awkward", "trickle"] if IS_CONTROL else []))


run_case(check_large_requests)
