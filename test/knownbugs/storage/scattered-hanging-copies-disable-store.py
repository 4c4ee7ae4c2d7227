"""Reads of every third copy of a store hang, as on bad sectors, and it answers all other reads. verify --delete-corrupt-copies must
replace those copies.

A write lease on a file blocks the store's open for up to 45 s. CONTROL=1 blocks 7 copies instead of 9.
"""
from __future__ import annotations

import fcntl
import os
import signal
import time

from cluster import IS_CONTROL, Cluster, log_values, require_condition, run_case


def check_hanging_copies() -> tuple[bool, str]:
    signal.signal(signal.SIGIO, signal.SIG_IGN)  # The kernel asks the holder of a lease to release it.
    with Cluster({"object-store": 3}, compaction_interval="1h", scrub_interval="0s", flush_interval="200ms") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        store = cluster.list_nodes("object-store")[0]
        for event_id in range(400):
            cluster.ingest_events(api_key, range(event_id, event_id + 1))
            time.sleep(0.25)
            if len(store.list_objects("packs/*")) >= 27:
                break
        cluster.count_stored_rows(api_key)
        copies = sorted(store.list_objects("packs/*"))
        require_condition(len(copies) >= 27, f"the store has only {len(copies)} packs")
        hanging_copies = copies[::3][:7 if IS_CONTROL else 9]
        for path in hanging_copies:
            fcntl.fcntl(os.open(path, os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
        _, output = cluster.run_command("verify", "--delete-corrupt-copies", timeout_seconds=120)
        log_values(output)
        handled_count = output.count("the copy was replaced") + output.count("the copy was deleted")
        return handled_count < len(hanging_copies), f"{handled_count} of {len(hanging_copies)} hanging copies were replaced or deleted"


run_case(check_hanging_copies)
