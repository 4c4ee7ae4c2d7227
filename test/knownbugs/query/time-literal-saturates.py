"""A time in 9999 must not become one in 2262. CONTROL=1 uses a time in 2200."""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS: list[dict[str, object]] = [{"id": 1}]
# Each case has a statement, the statement of the control run, and the expected rows.
CASES: list[tuple[str, str, list[list[object]]]] = [
    ("SELECT year(max(coalesce(ended, TIMESTAMP '9999-12-31'))) = 9999 FROM logs",
     "SELECT year(max(coalesce(ended, TIMESTAMP '2200-12-31'))) = 2200 FROM logs", [[True]]),
    ("SELECT year(greatest(_time, TIMESTAMP '9999-12-31')) = 9999 FROM logs",
     "SELECT year(greatest(_time, TIMESTAMP '2200-12-31')) = 2200 FROM logs", [[True]]),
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
