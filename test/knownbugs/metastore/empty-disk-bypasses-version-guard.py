"""A new catalog and a new compactor with new names and empty disks start beside a cda77a7 cluster, whose catalog then stops.

Requires go, and cda77a7 in the Git history. CONTROL=1 omits the new compactor.
"""
import time

from cluster import IS_CONTROL, Cluster, Node, require_condition, run_case, wait_until


class PreviousCluster(Cluster):
    def list_errors(self) -> list[str]:
        return super().list_errors() if "problems" in self.get_status() else []  # The status of cda77a7 lacks the field.


def check_case() -> tuple[bool, str]:
    with PreviousCluster(compaction_interval="1s", minute_tier_interval="4s", hour_tier_interval="10s") as cluster:
        new_binary, old_binary = cluster.binary, cluster.build_revision("cda77a7")

        def send_query() -> tuple[int, str]:
            return cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": "SELECT sum(id) FROM logs", "no_cache": True})

        cluster.binary = old_binary
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        old_catalog = cluster.list_nodes("catalog")[0]
        cluster.kill_nodes("compactor")
        cluster.binary = new_binary
        for role in ("catalog",) if IS_CONTROL else ("compactor", "catalog"):
            cluster.nodes.append(Node(cluster, role, 1, ""))
            cluster.nodes[-1].start_process()
        for event_id in range(12):
            cluster.ingest_events(api_key, range(event_id, event_id + 1))
            time.sleep(1)
        require_condition(wait_until(15, lambda: cluster.count_rows(api_key) == 12), "the events are not visible")
        old_catalog.kill_process()
        time.sleep(20)
        cluster.kill_nodes("compactor", "catalog")
        cluster.binary = old_binary
        old_catalog.start_process()
        require_condition(wait_until(30, lambda: send_query()[0] in (200, 500)), "the old catalog does not serve")
        status, text = send_query()
        return status != 200, f"with only old nodes again, the query got {status} {text[:220]}"


run_case(check_case)
