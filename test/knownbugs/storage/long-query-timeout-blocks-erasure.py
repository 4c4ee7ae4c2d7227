"""One tenant has a query_timeout of an hour, and runs no query. Another is deleted after the controller has changed, and its bytes must leave the bucket.

CONTROL=1 gives the first a timeout of 3 s.
"""
import json
import secrets

from cluster import FAST_COLLECTION_SETTINGS, IS_CONTROL, Cluster, contains_marker, require_condition, run_case, wait_until


def check_erasure() -> tuple[bool, str]:
    with Cluster(**FAST_COLLECTION_SETTINGS) as cluster:
        cluster.start_nodes()
        cluster.create_tenant("idle", query_timeout="3s" if IS_CONTROL else "1h")
        api_key, marker = cluster.create_tenant("deleted", query_timeout="10s"), secrets.token_urlsafe(15)
        cluster.ingest_body(api_key, json.dumps({"message": marker}))
        cluster.call_admin("POST", "/compact", {})
        store = cluster.list_nodes("object-store")[0]
        require_condition(contains_marker(store.list_objects("packs/*"), marker), "no pack contains the event")
        cluster.kill_nodes("catalog")
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
        cluster.call_admin("DELETE", "/tenants/deleted")
        is_erased = wait_until(75, lambda: not contains_marker(store.list_objects("packs/*"), marker))
        return not is_erased, f"the deleted tenant's event is erased within 75 s: {is_erased}"


run_case(check_erasure)
