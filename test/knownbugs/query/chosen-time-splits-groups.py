"""GROUP BY and DISTINCT split one instant if a choice gives it once as a stored time and once as a computed time.

CONTROL=1 casts the stored time.
"""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS = [{"started": "2027-01-05T00:00:00Z", "ended": "2027-01-05T01:00:00Z"}, {"started": "2027-01-05T00:00:00Z"}]
CHOICE = f"coalesce({'ended::TIMESTAMPTZ' if IS_CONTROL else 'ended'}, started + INTERVAL 1 HOUR)"
STATEMENTS = [f"SELECT {CHOICE}, count(*) FROM logs GROUP BY 1", f"SELECT count(DISTINCT {CHOICE}) FROM logs"]
EXPECTED = [[["2027-01-05T01:00:00Z", 2]], [[1]]]


def check_results() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), "the events are not visible")
        actual = [cluster.run_query(api_key, sql)["rows"] for sql in STATEMENTS]
        return actual != EXPECTED, f"the results are {actual}, expected {EXPECTED}"


run_case(check_results)
