#!/usr/bin/env python3
"""A text literal in an IN list must not change what its numbers match. CONTROL=1 writes separate comparisons."""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS: list[dict[str, object]] = [
    {'id': 1, 'payload': '{"code":500}'},
    {'id': 2, 'payload': '{"code":"timeout"}'},
    {'id': 3, 'payload': '{"code":200}'},
]
# Each case has a predicate, the predicate of the control run, and the expected IDs.
CASES: list[tuple[str, str, list[int]]] = [
    ("(payload ->> 'code') IN (500, 'timeout')", "(payload ->> 'code') IN (500) OR (payload ->> 'code') IN ('timeout')", [1, 2]),
    ("(payload ->> 'code') NOT IN (500, 'timeout')", "(payload ->> 'code') != 500 AND (payload ->> 'code') != 'timeout'", [3]),
]


def check_predicates() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), "EVENTS were not stored")
        failures = []
        for predicate, control_predicate, expected_ids in CASES:
            sql = f"SELECT id FROM logs WHERE {control_predicate if IS_CONTROL else predicate} ORDER BY id"
            status, text = cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": sql})
            require_condition(status in (200, 400), f"{sql}: {status} {text}")
            reply = json.loads(text)
            if reply.get("rows") != [[event_id] for event_id in expected_ids]:
                failures.append(f"{sql}: got {reply.get('rows', text.strip())}, warnings {reply.get('warnings')}, expected the IDs {expected_ids}")
        return bool(failures), "\n".join(failures) or "each predicate returned the expected IDs"


run_case(check_predicates)
