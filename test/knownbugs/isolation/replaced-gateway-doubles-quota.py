"""A second gateway starts under the name of a live one, and both receive requests. CONTROL=1 gives it its own name."""
import threading
import time

from cluster import IS_CONTROL, Cluster, Node, run_case

EVENT_RATE = 100
BATCH_SIZE = 20
DURATION_SECONDS = 12


def create_tenants(cluster: Cluster, tenant_count: int) -> list[str]:
    return [cluster.create_tenant(f"tenant-{index}", ingest_events_per_second=EVENT_RATE, ingest_burst_events=EVENT_RATE) for index in range(tenant_count)]


def measure_rates(gateways: list[Node], api_keys: list[str]) -> list[int]:
    """Offers up to 2 x EVENT_RATE per tenant and gateway. Returns each tenant's acknowledged events per second."""
    acknowledged_keys: list[str] = []
    start_time = time.monotonic()

    def send_batches(gateway: Node, api_key: str) -> None:
        while time.monotonic() < start_time + DURATION_SECONDS:
            if gateway.send_request("POST", "/v1/ingest/logs", api_key, '{"index":1}\n' * BATCH_SIZE, timeout_seconds=2)[0] == 200:
                acknowledged_keys.append(api_key)
            time.sleep(0.1)

    threads = [threading.Thread(target=send_batches, args=(gateway, api_key)) for gateway in gateways for api_key in api_keys]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return [round(acknowledged_keys.count(api_key) * BATCH_SIZE / (time.monotonic() - start_time)) for api_key in api_keys]


def check_quota() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_keys, first, second = create_tenants(cluster, 2), cluster.gateway, Node(cluster, "gateway", 9, "")
        cluster.nodes.append(second)
        if not IS_CONTROL:
            second.name = first.name
        second.start_process()
        time.sleep(16)
        ready_gateways = [node for node in (first, second) if node.send_request("GET", "/readyz", "")[0] == 200]
        rates = measure_rates([first, second], api_keys)
        return max(rates) > 1.5 * EVENT_RATE, (f"{len(ready_gateways)} processes are ready on the API port; admitted events/s by tenant: {rates}; "
                                               f"the quota is {EVENT_RATE}; status errors: {cluster.list_errors()}")


run_case(check_quota)
