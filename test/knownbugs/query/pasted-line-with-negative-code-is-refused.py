#!/usr/bin/env python3
"""A pasted line must find its event. CONTROL=1 puts the line in quotes."""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case

EVENTS: list[dict[str, object]] = [
    {'id': 0, 'message': 'resize failed with error: (-215:Assertion failed)'},
    {'id': 1, 'message': 'tls handshake failed ret=(-0x7780)'},
    {'id': 2, 'message': 'clock moved by offset=(-1h30m) since boot'},
]
# Each case has a predicate, the predicate of the control run, and the expected IDs.
CASES: list[tuple[str, str, list[int]]] = [
    ("search('resize failed with error: (-215:Assertion failed)')", 'search(\'"resize failed with error: (-215:Assertion failed)"\')', [0]),
    ("search('tls handshake failed ret=(-0x7780)')", 'search(\'"tls handshake failed ret=(-0x7780)"\')', [1]),
    ("search('clock moved by offset=(-1h30m) since boot')", 'search(\'"clock moved by offset=(-1h30m) since boot"\')', [2]),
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
