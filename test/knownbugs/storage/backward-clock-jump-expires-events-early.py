"""All metastore and controller clocks are a day behind for 45 s. No event of that period may expire before its retention of 60 s has passed.

The jump is the failpoint clock/skew, so this script builds its own binary. CONTROL=1 leaves out the jump.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

RETENTION_SECONDS = 60
OBSERVATION_SECONDS = 35


def check_expiry() -> tuple[bool, str]:
    with Cluster(sweep_interval="1s") as cluster:
        cluster.enable_failpoints()
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", retention=f"{RETENTION_SECONDS}s")
        cluster.ingest_events(cluster.create_tenant("other"), range(1))
        time.sleep(5)  # The controller records the time of the commit.
        if not IS_CONTROL:
            cluster.set_clock_skew("-24h")
        time.sleep(40)
        start_time = time.monotonic()
        cluster.ingest_events(api_key, range(10))
        require_condition(cluster.count_stored_rows(api_key) == 10, "10 events are not visible")
        time.sleep(5)
        cluster.set_clock_skew("0s")
        has_expired = wait_until(start_time + OBSERVATION_SECONDS - time.monotonic(), lambda: cluster.count_rows(api_key) < 10)
        return has_expired, f"{cluster.count_rows(api_key)} of 10 events exist after {time.monotonic() - start_time:.0f} of {RETENTION_SECONDS} s"


run_case(check_expiry)
