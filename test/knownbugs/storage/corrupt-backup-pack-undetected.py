"""A pack that only a backup names has no entry with checksums, so neither the scrub nor verify finds a corrupt copy of it.

CONTROL=1 deletes the copy instead.
"""
from __future__ import annotations

from cluster import IS_CONTROL, Cluster, flip_bit, log_values, require_condition, run_case


def check_case() -> tuple[bool, str]:
    with Cluster({"object-store": 3}, backup_interval="0s", compaction_interval="1h") as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_events(api_key, range(100))
        log_values("events in the backup:", cluster.count_stored_rows(api_key), cluster.require_command("metastore-admin", "backup"))
        copies = [path for store in cluster.list_nodes("object-store") for path in store.list_objects("packs/**/*")]
        require_condition(copies, "no store has a pack")
        cluster.call_admin("POST", "/compact", {})
        original = copies[0].read_bytes()
        if IS_CONTROL:
            copies[0].unlink()
        else:
            flip_bit(copies[0], 10)
        exit_status, output = cluster.run_command("verify")
        is_repaired = copies[0].exists() and copies[0].read_bytes() == original
        return exit_status == 0 and not is_repaired, f"verify exits with {exit_status}: {output}"


run_case(check_case)
