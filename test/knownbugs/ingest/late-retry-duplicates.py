"""A request with an idempotency key is retried after --deduplication-window, which is 3 s here.

CONTROL=1 keeps the default window of one hour.
"""
import time

from cluster import IS_CONTROL, Cluster, run_case


def check_late_retry() -> tuple[bool, str]:
    with Cluster(deduplication_window="1h" if IS_CONTROL else "3s") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(10))
        time.sleep(45)
        cluster.ingest_events(api_key, range(10))
        row_count = cluster.count_stored_rows(api_key)
        return row_count != 10, f"10 requests that were retried after 45 s have {row_count} rows"


run_case(check_late_retry)
