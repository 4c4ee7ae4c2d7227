"""Four small OTLP requests flatten to 28 million values each. The gateway must grow by under twice --request-memory-mib.

CONTROL=1 gives each request 100 records.
"""
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import IS_CONTROL, Cluster, Node, run_case

REQUEST_MEMORY_MIB = 256
REQUEST_COUNT = 4


def read_peak_rss_mib(node: Node) -> int:
    assert node.process
    return int(Path(f"/proc/{node.process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def check_gateway_memory() -> tuple[bool, str]:
    with Cluster(request_memory_mib=REQUEST_MEMORY_MIB) as cluster:
        cluster.start_nodes()
        api_key, initial_mib = cluster.create_tenant("acme"), read_peak_rss_mib(cluster.gateway)
        attributes = [{"key": str(index), "value": {"stringValue": "x"}} for index in range(1000)]
        body = json.dumps({"resourceLogs": [{"resource": {"attributes": attributes}, "scopeLogs": [{"logRecords": [{}] * (100 if IS_CONTROL else 28_000)}]}]})
        with ThreadPoolExecutor(REQUEST_COUNT) as executor:
            statuses = list(executor.map(lambda _: cluster.gateway.send_request("POST", "/v1/logs", api_key, body)[0], range(REQUEST_COUNT)))
        growth_mib = read_peak_rss_mib(cluster.gateway) - initial_mib
        return growth_mib > 2 * REQUEST_MEMORY_MIB, f"bodies of {len(body)} bytes got {statuses}, and raised the gateway's peak RSS by {growth_mib} MiB"


run_case(check_gateway_memory)
