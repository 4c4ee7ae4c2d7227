"""One tenant's payload of the bulk path is corrupt, so its record is quarantined. Another tenant of the same pack is deleted.

CONTROL=1 leaves the payload intact.
"""
import json
import secrets
import time

from cluster import FAST_COLLECTION_SETTINGS, IS_CONTROL, Cluster, contains_marker, require_condition, run_case, wait_until


def check_erasure() -> tuple[bool, str]:
    with Cluster(bulk_path="on", **FAST_COLLECTION_SETTINGS) as cluster:
        cluster.start_nodes()
        bulk_key = cluster.create_tenant("bulk", query_timeout="3s", ingest_path="bulk")
        deleted_key = cluster.create_tenant("deleted", query_timeout="3s", ingest_path="inline")
        store, marker = cluster.list_nodes("object-store")[0], secrets.token_urlsafe(15)
        time.sleep(5)  # Partitions accept pointers after the controller's next sweep.
        cluster.kill_nodes("writer")
        cluster.ingest_events(bulk_key, range(20))
        require_condition(cluster.ingest_body(deleted_key, json.dumps({"message": marker}))[0] == 200, "the event was refused")
        payload_paths = store.list_objects("payloads/**/*")
        require_condition(payload_paths, "no request took the bulk path")
        if not IS_CONTROL:
            for path in payload_paths:
                path.write_bytes(bytes(value ^ 0xFF for value in path.read_bytes()))
        cluster.start_stopped_nodes()
        require_condition(wait_until(40, lambda: cluster.count_rows(deleted_key) == 1), "the event was not visible within 40 s")
        require_condition(contains_marker(store.list_objects("packs/*"), marker), "no pack contains the event")
        cluster.call_admin("DELETE", "/tenants/deleted")
        is_erased = wait_until(75, lambda: not contains_marker(store.list_objects("packs/*"), marker))
        return not is_erased, (f"the deleted tenant's event is erased within 75 s: {is_erased}; "
                               f"{cluster.count_rows(bulk_key)} of the other tenant's 20 events are visible")


run_case(check_erasure)
