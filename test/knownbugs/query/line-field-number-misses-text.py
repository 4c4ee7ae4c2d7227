"""A JSON number from line_field must equal its text. CONTROL=1 uses ->>."""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS: list[dict[str, object]] = [{"payload": '{"code":500}'}]
# Each case has a statement, the statement of the control run, and the expected rows.
CASES: list[tuple[str, str, list[list[object]]]] = [
    ("SELECT count(*) FROM logs WHERE line_field(payload, 'code') IN ('500', 'timeout')",
     "SELECT count(*) FROM logs WHERE (payload ->> 'code') IN ('500', 'timeout')", [[1]]),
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
        return bool(failures), "\n".join(failures) or "each statement returned the expected rows"


run_case(check_statements)
