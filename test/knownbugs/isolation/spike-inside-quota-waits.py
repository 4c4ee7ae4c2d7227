"""A tenant grows to 40% of the capacity, beside a load of 50%. It and the others must keep an ingest p99 of 300 ms.

CONTROL=1 scales the load to a capacity of 5,000 events/s, far below the real one.
"""
from cluster import IS_CONTROL, run_case
from scenario import run_scenario


def check_spike() -> tuple[bool, str]:
    return run_scenario(range(2, 4), "ingest p99, ms|first try|429s", "--scenario", "in-quota", *(["--peak-rate", "5000"] if IS_CONTROL else []))


run_case(check_spike)
