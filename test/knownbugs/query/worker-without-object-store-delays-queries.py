"""One of three query workers cannot reach the object stores: its packets are dropped. Every other link works.

Each tenant's query must be answered within 30 s by the other workers. CONTROL=1 cuts that worker off from all nodes instead.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL, Cluster, log_values, require_condition, run_case, run_shell

TENANT_COUNT = 9
TIMEOUT_SECONDS = 60


def check_queries() -> tuple[bool, str]:
    with Cluster({"query-worker": 3, "object-store": 3}) as cluster:
        cluster.start_nodes()
        api_keys = [cluster.create_tenant(f"tenant-{index}") for index in range(TENANT_COUNT)]
        for api_key in api_keys:
            cluster.ingest_events(api_key, range(3))
        require_condition(all(cluster.count_stored_rows(api_key) == 3 for api_key in api_keys), "3 events are not visible")
        worker, stores = cluster.list_nodes("query-worker")[0], ",".join(node.address for node in cluster.list_nodes("object-store"))
        run_shell("nft 'add table ip faults; add chain ip faults forward {type filter hook forward priority 0;}; "
                  f"add rule ip faults forward ip saddr {worker.address} ip daddr {{{'10.77.0.0/16' if IS_CONTROL else stores}}} drop'")

        def time_query(api_key: str) -> tuple[int, int, str]:
            start_time = time.monotonic()
            status, text = cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": "SELECT sum(id) FROM logs", "no_cache": True, "no_read_cache": True},
                                                        timeout_seconds=TIMEOUT_SECONDS)
            return status, round(time.monotonic() - start_time), "" if status == 200 else text[:200]

        with ThreadPoolExecutor(TENANT_COUNT) as executor:
            results = list(executor.map(time_query, api_keys))
        log_values(results, "status:", cluster.run_command("status")[0], cluster.get_status()["problems"])
        failure_count = sum(status != 200 or seconds > 30 for status, seconds, _ in results)
        return failure_count > 0, f"{failure_count} of {TENANT_COUNT} queries had no answer within 30 s"


run_case(check_queries)
