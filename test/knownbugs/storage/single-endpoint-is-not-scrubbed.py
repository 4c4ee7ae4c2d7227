"""One bit flips in a compacted object of a cluster with one object store. The scrub must repair or report it.

CONTROL=1 runs three object stores.
"""
from cluster import IS_CONTROL, Cluster, flip_bit, run_case, wait_until


def check_scrub() -> tuple[bool, str]:
    with Cluster({"object-store": 3 if IS_CONTROL else 1}, scrub_interval="5s", sweep_interval="1s") as cluster:
        cluster.start_nodes()
        cluster.ingest_events(cluster.create_tenant("acme"), range(20))
        cluster.call_admin("POST", "/compact", {})
        file = cluster.call_admin("GET", "/tenants/acme/files")["files"][0]
        path = next(path for store in cluster.list_nodes("object-store") for path in store.list_objects(file["object"]))
        expected_bytes = path.read_bytes()
        flip_bit(path, len(expected_bytes) // 2)
        initial_problems = cluster.get_status()["problems"]
        is_detected = wait_until(45, lambda: path.read_bytes() == expected_bytes or cluster.get_status()["problems"] != initial_problems)
        return not is_detected, f"the corrupt object is repaired or reported within 9 scrub intervals: {is_detected}"


run_case(check_scrub)
