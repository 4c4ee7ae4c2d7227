"""An order has its time only in `metadata`, and items with times, like an export.

CONTROL=1 has that time at the top level.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_order() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "orders.json")
        time_member = {"timestamp": "2027-01-08T10:00:01Z"}
        order = {"total": 30, "items": [{"sku": sku, "timestamp": "2027-01-08T09:00:01Z"} for sku in "ab"]}
        path.write_text(json.dumps(order | (time_member if IS_CONTROL else {"metadata": time_member})))
        cluster.require_command(*cluster.build_ingest_arguments(api_key), str(path))
        row = cluster.run_query(api_key, "SELECT count(*), sum(total) FROM logs", wait_for_ingest=True)["rows"][0]
        return row != [1, 30], f"count and sum(total) are {row}, expected [1, 30]"


run_case(check_order)
