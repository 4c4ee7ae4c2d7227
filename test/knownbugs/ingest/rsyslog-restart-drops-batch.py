"""rsyslog with the action of docs/agents.md is restarted with SIGTERM while the gateway is down. Requires omelasticsearch.

CONTROL=1 omits the restart.
"""
import socket
import subprocess
import time
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case, wait_until

LINE_COUNT = 1000
INPUT_PORT = 5514


def check_rsyslog_restart() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key, configuration_path = cluster.create_tenant("acme", event_id_field="_id"), Path(cluster.directory, "rsyslog.conf")
        configuration_path.write_text(f"""
global(workDirectory="{cluster.directory}")
module(load="imtcp")
module(load="omelasticsearch")
input(type="imtcp" address="127.0.0.1" port="{INPUT_PORT}" ruleset="ship")
template(name="id" type="string" string="%uuid%")
ruleset(name="ship") {{
    action(type="omelasticsearch" server="{cluster.environment['ZORVANE_URL']}/elasticsearch" esVersion.major="8" bulkmode="on"
           uid="any" pwd="{api_key}" dynbulkid="on" bulkid="id" action.resumeRetryCount="-1" queue.type="linkedlist"
           queue.size="100000" queue.filename="zorvane" queue.saveOnShutdown="on")
}}
""")
        cluster.gateway.kill_process()
        command = ["rsyslogd", "-n", "-iNONE", "-f", str(configuration_path)]
        daemon = cluster.start_program(*command)
        require_condition(wait_until(20, lambda: subprocess.getoutput(f"ss -Hltn sport = :{INPUT_PORT}")), "rsyslogd did not listen within 20 s")
        with socket.create_connection(("127.0.0.1", INPUT_PORT)) as connection:
            connection.sendall("".join(f"<14>test: line {index}\n" for index in range(LINE_COUNT)).encode())
        time.sleep(3)
        if not IS_CONTROL:
            daemon.terminate()
            daemon.wait(30)
        cluster.start_stopped_nodes()
        cluster.wait_until_healthy()
        if not IS_CONTROL:
            cluster.start_program(*command)
        require_condition(wait_until(70, lambda: cluster.count_rows(api_key, f"message LIKE '%line {LINE_COUNT - 1}'")), "the last line was not stored within 70 s")
        wait_until(8, lambda: cluster.count_rows(api_key) >= LINE_COUNT)
        row_count = cluster.count_stored_rows(api_key)
        return row_count != LINE_COUNT, f"{row_count} rows for {LINE_COUNT} lines"


run_case(check_rsyslog_restart)
