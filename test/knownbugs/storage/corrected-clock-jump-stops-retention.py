"""The clocks of the metastore and the controller are a year ahead for 8 s, and are then corrected.

Later events must still be merged, and expire after their retention of 20 s.
The jump is the failpoint clock/skew, so this script builds its own binary. CONTROL=1 leaves out the jump.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

REQUEST_COUNT = 10
MAX_FILE_COUNT = 5
EXPIRY_TIMEOUT_SECONDS = 45


def check_expiry() -> tuple[bool, str]:
    with Cluster(sweep_interval="1s", compaction_interval="1s", minute_tier_interval="4s", hour_tier_interval="20s") as cluster:
        cluster.enable_failpoints()
        cluster.start_nodes()
        expiring_key, merged_key = cluster.create_tenant("expiring", retention="20s"), cluster.create_tenant("merged")
        for event_id, skew in enumerate(("0s" if IS_CONTROL else "8760h", "0s")):
            cluster.set_clock_skew(skew)
            cluster.ingest_events(merged_key, range(event_id, event_id + 1))
            time.sleep(8)
        cluster.ingest_events(expiring_key, range(10))
        require_condition(cluster.count_stored_rows(expiring_key) == 10, "10 events are not visible")
        start_time = time.monotonic()
        for event_id in range(2, REQUEST_COUNT):
            cluster.ingest_events(merged_key, range(event_id, event_id + 1))
            time.sleep(2)

        def count_files() -> int:
            return len(cluster.call_admin("GET", "/tenants/merged/files")["files"])

        is_correct = wait_until(EXPIRY_TIMEOUT_SECONDS, lambda: cluster.count_rows(expiring_key) == 0 and count_files() <= MAX_FILE_COUNT)
        return not is_correct, (f"{cluster.count_rows(expiring_key)} of 10 events with a retention of 20 s exist after {time.monotonic() - start_time:.0f} s; "
                                f"{REQUEST_COUNT} requests are in {count_files()} files")


run_case(check_expiry)
