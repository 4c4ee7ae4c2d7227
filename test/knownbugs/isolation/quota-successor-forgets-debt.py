"""Tenants are in debt after a request larger than their burst, and one gateway dies. CONTROL=1 leaves it running."""
import time

from cluster import IS_CONTROL, Cluster, require_condition, run_case

TENANT_COUNT = 12
BODY = '{"index":1}\n' * 1000


def check_debt_after_failover() -> tuple[bool, str]:
    with Cluster({"gateway": 2}) as cluster:
        cluster.start_nodes()
        api_keys = [cluster.create_tenant(f"tenant-{index}", ingest_events_per_second=1) for index in range(TENANT_COUNT)]
        surviving_gateway, failing_gateway = cluster.list_nodes("gateway")

        def count_admitted() -> int:
            return sum(surviving_gateway.send_request("POST", "/v1/ingest/logs", api_key, BODY)[0] == 200 for api_key in api_keys)

        require_condition(count_admitted() == TENANT_COUNT, "a full bucket refused its first request")
        if not IS_CONTROL:
            failing_gateway.kill_process()
        time.sleep(8)
        admitted_count = count_admitted()
        return admitted_count > 0, f"{admitted_count} of {TENANT_COUNT} tenants with a quota of 1 event/s got another 1,000 events after 8 s"


run_case(check_debt_after_failover)
