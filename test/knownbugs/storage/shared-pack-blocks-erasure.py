"""A tenant with a query_timeout of an hour ingests beside another, which is then deleted. The controller never changes.

CONTROL=1 gives the first a timeout of 3 s.
"""
import json
import secrets

from cluster import FAST_COLLECTION_SETTINGS, IS_CONTROL, Cluster, contains_marker, require_condition, run_case, wait_until


def check_erasure() -> tuple[bool, str]:
    with Cluster(**FAST_COLLECTION_SETTINGS) as cluster:
        cluster.start_nodes()
        other_key = cluster.create_tenant("other", query_timeout="3s" if IS_CONTROL else "1h")
        api_key, marker = cluster.create_tenant("deleted", query_timeout="3s"), secrets.token_urlsafe(15)
        cluster.ingest_events(other_key, range(1))
        cluster.ingest_body(api_key, json.dumps({"message": marker}))
        cluster.call_admin("POST", "/compact", {})
        store = cluster.list_nodes("object-store")[0]
        require_condition(contains_marker(store.list_objects("packs/*"), marker), "no pack contains the event")
        cluster.call_admin("DELETE", "/tenants/deleted")
        is_erased = wait_until(75, lambda: not contains_marker(store.list_objects("packs/*"), marker))
        return not is_erased, f"the deleted tenant's event is erased within 75 s: {is_erased}"


run_case(check_erasure)
