"""The controller is killed while a drain moves claims. Requests that are repeated well after the window should be new.

CONTROL=1 does not kill it.
"""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

WINDOW_SECONDS = 20  # Claims expire after twice this time.
REQUEST_COUNT = 400


def list_draining_claims(cluster: Cluster) -> set[int]:
    return {partition["id"] for partition in cluster.get_status()["partitions"] if (partition["kind"], partition["state"]) == ("claims", "draining")}


def check_interrupted_move() -> tuple[bool, str]:
    with Cluster({"queue": 4}, deduplication_window=f"{WINDOW_SECONDS}s", flush_interval="200ms") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        for event_id in range(REQUEST_COUNT):
            cluster.ingest_events(api_key, range(event_id, event_id + 1))
            time.sleep(0.02)
        time.sleep(WINDOW_SECONDS)
        cluster.call_admin("PUT", "/nodes/queue-0/drain")
        seen_ids: set[int] = set()

        def has_moved_shard() -> bool:
            draining_ids = list_draining_claims(cluster)
            seen_ids.update(draining_ids)
            return draining_ids != seen_ids

        require_condition(wait_until(30, has_moved_shard, 0.002), "no claims partition was moved")
        if not IS_CONTROL:
            cluster.kill_nodes("catalog")
            cluster.start_stopped_nodes()
        time.sleep(2 * WINDOW_SECONDS)
        cluster.ingest_events(api_key, range(REQUEST_COUNT))
        stored_count = cluster.count_stored_rows(api_key) - REQUEST_COUNT
        return stored_count != REQUEST_COUNT, f"{stored_count} of {REQUEST_COUNT} requests that were repeated after three windows are stored"


run_case(check_interrupted_move)
