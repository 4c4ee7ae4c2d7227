"""All tenants together offer twice the capacity. Those under their fair share must keep an ingest p99 of 300 ms, and goodput 85%.

CONTROL=1 scales the load to a capacity of 5,000 events/s, far below the real one.
"""
from cluster import IS_CONTROL, run_case
from scenario import run_scenario


def check_overload() -> tuple[bool, str]:
    return run_scenario(range(0, 2), "under share|goodput", "--scenario", "overload-2x", *(["--peak-rate", "5000"] if IS_CONTROL else []))


run_case(check_overload)
