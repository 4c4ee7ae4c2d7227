"""A tenant uses most of its burst through the gateway that holds its quota, which then pauses. CONTROL=1 leaves it running."""
import signal

from cluster import IS_CONTROL, Cluster, run_case

BURST_EVENTS = 1000
REQUEST_EVENTS = 900
TENANT_COUNT = 12


def check_burst_beside_paused_owner() -> tuple[bool, str]:
    with Cluster({"gateway": 2}) as cluster:
        cluster.start_nodes()
        # It holds the quotas of about half of the tenants.
        owner = cluster.list_nodes("gateway")[1]
        api_keys = [cluster.create_tenant(f"t{index}", ingest_events_per_second=1, ingest_burst_events=BURST_EVENTS) for index in range(TENANT_COUNT)]
        cluster.ingest_events(cluster.create_tenant("other"), range(1))
        first_statuses = [owner.send_request("POST", "/v1/ingest/logs", api_key, '{"index":1}\n' * REQUEST_EVENTS)[0] for api_key in api_keys]
        if not IS_CONTROL:
            owner.send_signal(signal.SIGSTOP)
        second_statuses = [cluster.ingest_body(api_key, '{"index":2}\n' * REQUEST_EVENTS)[0] for api_key in api_keys]
        exceeded_count = list(zip(first_statuses, second_statuses, strict=True)).count((200, 200))
        return exceeded_count > 0, f"{exceeded_count} of {TENANT_COUNT} tenants sent {2 * REQUEST_EVENTS} events with a burst of {BURST_EVENTS}"


run_case(check_burst_beside_paused_owner)
