"""A store under 128 MiB has no space for the next pack, but has refused none yet, so check-stop permits the stop of another store.

The store is full by its own test only below 12% of free space. CONTROL=1 leaves 11% free instead of 13%.
"""
from __future__ import annotations

import base64
import json
import os
import shutil
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case, run_shell, wait_until

DISK_MIB = 100


def check_status() -> tuple[bool, str]:
    with Cluster({"object-store": 3}, max_data_bytes=256 << 20) as cluster:
        stores = cluster.list_nodes("object-store")
        run_shell(f"mkdir {stores[0].data_directory}; mount -t tmpfs -o size={DISK_MIB}m tmpfs {stores[0].data_directory}")
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        filler_bytes = shutil.disk_usage(stores[0].data_directory).free - (DISK_MIB << 20) * (11 if IS_CONTROL else 13) // 100
        run_shell(f"fallocate -l {filler_bytes} {stores[0].data_directory}/filler")
        time.sleep(12)
        exit_status, output = cluster.run_command("node", "check-stop", stores[1].name)
        if exit_status != 0:
            return False, output
        stores[1].kill_process()
        body = "\n".join(json.dumps({"message": base64.b64encode(os.urandom(750)).decode()}) for _ in range(10_000))
        require_condition(wait_until(20, lambda: cluster.ingest_body(api_key, body, "first")[0] == 200), "the request was refused")
        is_visible = wait_until(35, lambda: cluster.count_rows(api_key) == 10_000)
        return not is_visible, f"check-stop permitted the stop, and events are visible: {is_visible}"


run_case(check_status)
