"""Uncompacted packs fill the object store, and a backup names them. Compacting them frees nothing until that backup is pruned.

CONTROL=1 keeps a backup for seconds, not minutes.
"""
import json
import secrets
import shutil
import time

from cluster import FAST_COLLECTION_SETTINGS, IS_CONTROL, Cluster, require_condition, run_case, run_shell, wait_until

DISK_MIB = 40
REQUEST_COUNT = 100
REQUEST_EVENT_COUNT = 1000


def check_full_store() -> tuple[bool, str]:
    with Cluster(max_data_bytes=128 << 20, **{**FAST_COLLECTION_SETTINGS, "hour_tier_interval": "24h", "backup_count": 1 if IS_CONTROL else 50}) as cluster:
        store = cluster.list_nodes("object-store")[0]
        run_shell(f"mkdir {store.data_directory}; mount -t tmpfs -o size={DISK_MIB}m tmpfs {store.data_directory}")
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme", query_timeout="3s")
        cluster.kill_nodes("compactor")
        for index in range(REQUEST_COUNT):
            body = "\n".join(json.dumps({"message": f"x{secrets.randbits(1600):o}"}) for _ in range(REQUEST_EVENT_COUNT))
            require_condition(wait_until(20, lambda: cluster.ingest_body(api_key, body, str(index))[0] == 200), f"request {index} was refused")
        time.sleep(10)  # The writer fills the store.
        cluster.start_stopped_nodes()
        expected_count = REQUEST_COUNT * REQUEST_EVENT_COUNT
        is_complete = wait_until(60, lambda: cluster.count_rows(api_key) == expected_count)
        return not is_complete, (f"{cluster.count_rows(api_key)} of {expected_count} acknowledged events are visible within 60 s; "
                                 f"{shutil.disk_usage(store.data_directory).used >> 20} of {DISK_MIB} MiB are used")


run_case(check_full_store)
