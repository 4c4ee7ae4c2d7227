"""An event has a duration of 1.7 s in nanoseconds in its field `time`.

CONTROL=1 names the field `elapsed`.
"""
import json

from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_event_time() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        body = json.dumps({"id": 1, "elapsed" if IS_CONTROL else "time": 1_700_000_000})
        require_condition(cluster.ingest_body(api_key, body)[0] == 200, "the event was refused")
        require_condition(cluster.count_stored_rows(api_key) == 1, "the row count is not 1")
        is_duration_misread = cluster.count_rows(api_key, "id = 1 AND _time > now() - INTERVAL 1 HOUR") != 1
        return is_duration_misread, f"wrong _time for the duration: {is_duration_misread}"


run_case(check_event_time)
