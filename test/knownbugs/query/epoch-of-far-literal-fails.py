"""A comparison of epoch fails if its argument is a literal outside the range of times in some row.

CONTROL=1 uses the year 2200.
"""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

FAR_DATE = "2200-12-31" if IS_CONTROL else "9999-12-31"
SQL = f"SELECT count(*) FROM logs WHERE epoch(coalesce(expires_at::TIMESTAMP, TIMESTAMP '{FAR_DATE}')) > epoch(_time)"


def check_far_literal() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        events = [{"_time": "2027-01-05T00:00:00Z", "expires_at": "2028-01-01T00:00:00Z"}, {"_time": "2027-01-05T00:00:00Z", "id": 2}]
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, events)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key) == 2, "the events are not visible")
        status, text = cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": SQL})
        actual = json.loads(text)["rows"][0][0] if status == 200 else f"HTTP {status}"
        return actual != 2, f"result {actual}, expected 2"


run_case(check_far_literal)
