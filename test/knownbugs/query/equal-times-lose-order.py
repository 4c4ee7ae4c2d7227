"""Events with equal times must keep the order of their request. CONTROL=1 sorts both operands of the union in one direction."""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS: list[dict[str, object]] = [{"_time": "2027-01-08T10:00:00Z", "state": state} for state in "bdac"]
DIRECTION = "DESC" if IS_CONTROL else "ASC"
UNION = f"((SELECT * FROM logs ORDER BY _time DESC LIMIT 9) UNION ALL (SELECT * FROM logs ORDER BY _time {DIRECTION} LIMIT 9))"
# Each case has a statement and the expected rows.
CASES: list[tuple[str, list[list[object]]]] = [
    (f"SELECT arg_min(state, _time) FROM (SELECT * FROM (SELECT * FROM {UNION} LIMIT 20) LIMIT 19)", [["b"]]),
    (f"SELECT arg_min(state, _time) FROM (SELECT state, _time FROM {UNION}, (SELECT 1 AS one) LIMIT 20)", [["b"]]),
    (f"SELECT arg_min(state, _time) FROM (SELECT state, _time, count(*) OVER () FROM {UNION})", [["b"]]),
]


def check_statements() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, failures = cluster.create_tenant("acme", retention="87600h"), []
        cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), "EVENTS were not stored")
        for sql, expected_rows in CASES:
            rows = cluster.run_query(api_key, sql)["rows"]
            if rows != expected_rows:
                failures.append(f"{sql}: got {rows}, expected {expected_rows}")
        return bool(failures), "; ".join(failures) or "each statement returned the expected rows"


run_case(check_statements)
