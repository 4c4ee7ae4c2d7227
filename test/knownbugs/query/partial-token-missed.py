"""A search must find text that is visible in an event, or warn that it may not.

CONTROL=1 uses wildcards.
"""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS = [{"id": 1, "message": "refused sku4411 after a timeout"}, {"id": 2, "message": "connection_refused SocketTimeoutException"},
          {"id": 3, "items": [{"sku4411": 2}]}]
# Each case is a search, its control, and the expected rows.
CASES = [("refused", "*refused", [[1], [2]]), ("Timeout", "*Timeout*", [[1], [2]]), ("sku4411", "sku4411 OR sku4411:*", [[1], [3]])]


def check_searches() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, failed_searches = cluster.create_tenant("acme"), []
        cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), f"the row count is not {len(EVENTS)}")
        for search, control_search, expected_rows in CASES:
            reply = cluster.run_query(api_key, f"SELECT id FROM logs WHERE search('{control_search if IS_CONTROL else search}') ORDER BY id")
            if reply["rows"] != expected_rows and (IS_CONTROL or not reply.get("warnings")):
                failed_searches.append(search)
        return bool(failed_searches), f"searches that miss an event with no warning: {failed_searches}"


run_case(check_searches)
