"""A file that no process has open ends inside an object, after a nested object that starts its second line. It is ingested again when complete.

CONTROL=1 indents the nested object.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, run_case


def check_rerun() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, path = cluster.create_tenant("acme"), Path(cluster.directory, "app.json")
        text = "".join(json.dumps({"timestamp": 1799000000123 + index, "order": index, "cart": [{"sku": "a"}]}) + "\n" for index in range(10))
        text = text.replace("[", "[\n " if IS_CONTROL else "[\n")
        for contents in (text[:text.rindex("]")], text):
            path.write_text(contents)
            result = cluster.run_command(*cluster.build_ingest_arguments(api_key), str(path))
        order_count = cluster.count_stored_rows(api_key, '"order" IS NOT NULL')
        return order_count != 10, f"{order_count} of 10 orders are stored; the rerun gave {result}"


run_case(check_rerun)
