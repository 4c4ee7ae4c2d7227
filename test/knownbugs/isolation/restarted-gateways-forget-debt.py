"""A tenant is in debt after a request larger than its burst, and the only gateway restarts. CONTROL=1 leaves it running."""
from cluster import IS_CONTROL, Cluster, require_condition, run_case

BODY = '{"index":1}\n' * 1000


def check_debt_after_restart() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, other_key = cluster.create_tenant("acme", ingest_events_per_second=1), cluster.create_tenant("other")
        require_condition(cluster.ingest_body(api_key, BODY)[0] == 200, "a full bucket refused its first request")
        if not IS_CONTROL:
            cluster.gateway.kill_process()
            cluster.gateway.start_process()
        cluster.ingest_events(other_key, range(1))
        status = cluster.ingest_body(api_key, BODY)[0]
        return status == 200, f"with a quota of 1 event/s, another 1,000 events got {status}"


run_case(check_debt_after_restart)
