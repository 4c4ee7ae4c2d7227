"""A tenant uses most of its burst through one gateway, and the gateway that holds its quota restarts. CONTROL=1 leaves that one stopped."""
import time

from cluster import IS_CONTROL, Cluster, run_case

BURST_EVENTS = 1000
REQUEST_EVENTS = 900
TENANT_COUNT = 12


def check_burst_after_restart() -> tuple[bool, str]:
    with Cluster({"gateway": 2}) as cluster:
        cluster.start_nodes()
        owner = cluster.list_nodes("gateway")[1]  # It holds the quotas of about half of the tenants.
        api_keys = [cluster.create_tenant(f"t{index}", ingest_events_per_second=1, ingest_burst_events=BURST_EVENTS) for index in range(TENANT_COUNT)]
        cluster.ingest_events(cluster.create_tenant("other"), range(1))
        first_statuses = [cluster.ingest_body(api_key, '{"index":1}\n' * REQUEST_EVENTS)[0] for api_key in api_keys]
        owner.kill_process()
        if not IS_CONTROL:
            owner.start_process()
        time.sleep(4)
        second_statuses = [cluster.ingest_body(api_key, '{"index":2}\n' * REQUEST_EVENTS)[0] for api_key in api_keys]
        exceeded_count = list(zip(first_statuses, second_statuses, strict=True)).count((200, 200))
        return exceeded_count > 0, f"{exceeded_count} of {TENANT_COUNT} tenants sent {2 * REQUEST_EVENTS} events with a burst of {BURST_EVENTS}"


run_case(check_burst_after_restart)
