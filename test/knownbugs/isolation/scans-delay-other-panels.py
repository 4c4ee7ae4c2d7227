"""One tenant keeps 32 uncached scans in flight. The panel p99 of the others must stay within 1.25 times that of the calm blocks.

CONTROL=1 scans 1,000 events, one query at a time.
"""
from cluster import IS_CONTROL, run_case
from scenario import run_scenario


def check_scans() -> tuple[bool, str]:
    return run_scenario(range(5, 7), "panel p99", "--scenario", "scan", "--peak-rate", "10000", "--calm-dashboards", "300",
                        "--scans", "1" if IS_CONTROL else "32", "--scan-events", "1000" if IS_CONTROL else "1000000")


run_case(check_scans)
