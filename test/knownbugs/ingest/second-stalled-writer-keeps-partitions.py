"""One of two writers is cut off from the object store for 20 s, and recovers. 15 s later the other one is cut off from it.

Its partitions must move to the healthy writer, so that all events are visible within 30 s. CONTROL=1 leaves out the first fault.
"""
import time

from cluster import IS_CONTROL, Cluster, Node, log_values, run_case, run_shell, wait_until

TENANT_COUNT = 9
OBSERVATION_SECONDS = 31


def check_freshness() -> tuple[bool, str]:
    with Cluster({"writer": 2}) as cluster:
        cluster.start_nodes()
        api_keys = [cluster.create_tenant(f"tenant-{index}") for index in range(TENANT_COUNT)]
        for api_key in api_keys:
            cluster.ingest_events(api_key, range(5))
        time.sleep(8)
        first_writer, second_writer = cluster.list_nodes("writer")

        def cut_object_store(writer: Node) -> None:
            run_shell("nft 'add table ip faults; add chain ip faults forward {type filter hook forward priority 0;}; "
                      f"add rule ip faults forward ip saddr {writer.address} ip daddr {cluster.list_nodes('object-store')[0].address} drop'")

        if not IS_CONTROL:
            cut_object_store(first_writer)
            for api_key in api_keys:
                cluster.ingest_events(api_key, range(100, 105))
            time.sleep(20)
            run_shell("nft flush ruleset")
            time.sleep(15)
            cluster.wait_until_healthy()
        cut_object_store(second_writer)
        start_time = time.monotonic()
        for api_key in api_keys:
            cluster.ingest_events(api_key, range(5, 15))

        def count_missing_events() -> int:
            return sum(15 - cluster.count_rows(api_key, "id < 100") for api_key in api_keys)

        wait_until(OBSERVATION_SECONDS, lambda: count_missing_events() == 0)
        elapsed_seconds = time.monotonic() - start_time
        log_values(cluster.list_errors())
        return elapsed_seconds > 30, f"{count_missing_events()} of {10 * TENANT_COUNT} acknowledged events are invisible after {elapsed_seconds:.0f} s"


run_case(check_freshness)
