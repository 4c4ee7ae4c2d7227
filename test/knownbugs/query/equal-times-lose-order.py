"""Events with equal times must keep the order of their request. CONTROL=1 uses DISTINCT ON, and omits the LIMIT."""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS: list[dict[str, object]] = [{"_time": "2027-01-08T10:00:00Z", "job": "j", "state": state, "tags": [1]} for state in "bdac"]
# Each case has a statement, the statement of the control run, and the expected rows.
CASES: list[tuple[str, str, list[list[object]]]] = [
    ("SELECT arg_max(state, _time) FROM logs",
     "SELECT DISTINCT ON (job) state FROM logs ORDER BY job, _time DESC", [["c"]]),
    ("SELECT arg_min(state, _time) FROM logs",
     "SELECT DISTINCT ON (job) state FROM logs ORDER BY job, _time", [["b"]]),
    ("SELECT state FROM (SELECT * FROM logs ORDER BY _time DESC LIMIT 9), unnest(tags) AS tag ORDER BY _time",
     "SELECT state FROM logs, unnest(tags) AS tag ORDER BY _time", [["b"], ["d"], ["a"], ["c"]]),
]


def check_statements() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, failures = cluster.create_tenant("acme", retention="87600h"), []
        cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), "EVENTS were not stored")
        for sql, control_sql, expected_rows in CASES:
            rows = cluster.run_query(api_key, control_sql if IS_CONTROL else sql)["rows"]
            if rows != expected_rows:
                failures.append(f"{sql}: got {rows}, expected {expected_rows}")
        return bool(failures), "; ".join(failures) or "each statement returned the expected rows"


run_case(check_statements)
