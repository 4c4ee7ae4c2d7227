"""An event has a duration of 1.7 s in nanoseconds in its field `time`, and a context line of grep has its own timestamp.

CONTROL=1 names the field `elapsed`, and sends a matching line of grep.
"""
import json
import time
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_event_times() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "grep.log")
        body = json.dumps({"id": 1, "elapsed" if IS_CONTROL else "time": 1_700_000_000})
        require_condition(cluster.ingest_body(api_key, body)[0] == 200, "the event was refused")
        date, separator = time.strftime("%Y-%m-%d", time.gmtime(time.time() - 86400)), ":" if IS_CONTROL else "-"
        path.write_text(f"a.log:{date} 10:00:00 ERROR failed\na.log{separator}{date} 11:00:00 INFO recovered\n")
        cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        require_condition(cluster.count_stored_rows(api_key) == 3, "the row count is not 3")
        is_duration_misread = cluster.count_rows(api_key, "id = 1 AND _time > now() - INTERVAL 1 HOUR") != 1
        is_line_misread = cluster.count_rows(api_key, f"_time = TIMESTAMP '{date} 11:00:00'") != 1
        return is_duration_misread or is_line_misread, f"wrong _time for the duration: {is_duration_misread}; for the grep line: {is_line_misread}"


run_case(check_event_times)
