"""A copy of a pack that only a backup names is deleted from a running store, and nothing starts its repair.

CONTROL=1 restarts a store afterwards.
"""
from __future__ import annotations

import time

from cluster import IS_CONTROL, Cluster, log_values, run_case, wait_until


def check_case() -> tuple[bool, str]:
    with Cluster({"object-store": 2}, backup_interval="0s", compaction_interval="1h", sweep_interval="1s") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(100))
        log_values("events in the backup:", cluster.count_stored_rows(api_key), cluster.require_command("metastore-admin", "backup"))
        store = cluster.list_nodes("object-store")[0]
        copy = store.list_objects("packs/*")[0]
        cluster.call_admin("POST", "/compact", {})
        time.sleep(3)  # The first inventory of a controller repairs every object.
        copy.unlink()
        if IS_CONTROL:
            store.kill_process()
            store.start_process()
        is_repaired = wait_until(20, copy.exists)
        return not is_repaired, f"the copy is repaired within 20 s: {is_repaired}"


run_case(check_case)
