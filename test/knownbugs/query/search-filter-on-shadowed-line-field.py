"""In search syntax, the UI's filter on a member of JSON lines matches nothing if the events have a field of that name. Requires node.

It runs the UI's own addFilter in node, with the arguments of the sidebar. CONTROL=1 omits the events' own field.
"""
import json
import subprocess
from pathlib import Path

import cluster as cluster_module
from cluster import IS_CONTROL, Cluster, require_condition, run_case

MODULE_URL = (Path(cluster_module.__file__).resolve().parents[2] / "web/static/search/statement.js").as_uri()


def check_line_filter() -> tuple[bool, str]:
    script = (f"import {{addFilter}} from '{MODULE_URL}'; for (const isNegated of [false, true]) "
              f"try {{ console.log(addFilter('', 'level', 'error', isNegated, true, {json.dumps(not IS_CONTROL)})); }} catch {{}}")
    searches = subprocess.check_output(["node", "--input-type=module", "-e", script], text=True).splitlines()
    if not searches:
        return False, "the UI refuses the filter"
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        own_fields = {} if IS_CONTROL else {"level": "info"}
        events = [{"message": json.dumps({"level": "error" if index < 6 else "info"}), **own_fields} for index in range(10)]
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, events)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key, "line_field(message, 'level') = 'error'") == 6, "the sidebar's count is not 6")
        actual = [cluster.count_rows(api_key, f"search('{search}')") for search in searches]
        return actual != [6, 4], f"{searches} match {actual} events, expected [6, 4]"


run_case(check_line_filter)
