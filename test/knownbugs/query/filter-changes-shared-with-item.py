"""A click on a top value also filters an average that reads the same WITH item. Requires chromium and node 22.

CONTROL=1 reads the table directly.
"""
import json
import os
import subprocess

from cluster import API_PORT, IS_CONTROL, Cluster, require_condition, run_case, wait_until

TABLE = "logs" if IS_CONTROL else "r"
SQL = f"WITH r AS (SELECT * FROM logs) SELECT count(*) FROM r WHERE ms > (SELECT avg(ms) FROM {TABLE})"
BROWSER_FLAGS = ("--headless --no-sandbox --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update "
                 "--disable-sync --remote-debugging-port=9222").split()
DRIVER = """
const [url, key, sql] = process.argv.slice(1), sleep = ms => new Promise(resolve => setTimeout(resolve, ms));
const targets = await (await fetch('http://127.0.0.1:9222/json')).json();
const socket = new WebSocket(targets.find(({ type }) => type === 'page').webSocketDebuggerUrl);
await new Promise(resolve => (socket.onopen = resolve));
const callMethod = (method, params) => new Promise(resolve => {
  socket.onmessage = ({ data }) => resolve(JSON.parse(data).result);
  socket.send(JSON.stringify({ id: 1, method, params }));
});
await callMethod('Page.navigate', { url });
let reply;
for (const expression of [
  `localStorage.setItem('zorvane.key', '${key}'); location.hash = '#/search?${new URLSearchParams({ q: sql })}'; location.reload()`,
  `[...document.querySelectorAll('.top-value button.name')].find(button => button.textContent === 'cart').click()`,
  `new URLSearchParams(location.hash.split('?')[1]).get('q')`,
]) {
  await sleep(3000);
  reply = await callMethod('Runtime.evaluate', { expression });
}
console.log(reply.result.value);
process.exit(0);
"""


def check_filtered_count() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        events = [{"service": "cart", "ms": 500}] * 10 + [{"service": "web", "ms": 100}] * 90
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, events)))[0] == 200, "the events were refused")
        cluster.count_stored_rows(api_key)
        cluster.start_program("chromium", *BROWSER_FLAGS, f"--user-data-dir={os.path.join(cluster.directory, 'browser')}", "about:blank", HOME=cluster.directory)
        require_condition(wait_until(20, lambda: subprocess.getoutput("ss -Hltn sport = :9222"), 3), "chromium did not listen within 20 s")
        url = f"http://{cluster.gateway.address}:{API_PORT}/"
        filtered_sql = subprocess.check_output(["node", "--input-type=module", "-e", DRIVER, url, api_key, SQL], text=True, timeout=40).strip()
        require_condition("cart" in filtered_sql, f"no filter was added: {filtered_sql}")
        row_count = cluster.run_query(api_key, filtered_sql)["rows"][0][0]
        return row_count != 10, f"{row_count} events of cart are above the average, expected 10: {filtered_sql}"


run_case(check_filtered_count)
