"""coalesce(ended, $1) > $2 compares two timestamp parameters after the year 2262 as equal. Requires go.

CONTROL=1 passes times in the year 2200.
"""
import json
import subprocess
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case

STATEMENT = "SELECT count(*) FROM logs WHERE coalesce(ended, $1) > $2"
YEAR = 2200 if IS_CONTROL else 9999
CLIENT = """package main

import ("context"; "fmt"; "os"; "github.com/jackc/pgx/v5")

func main() {
	ctx, rowCount := context.Background(), 0
	connection, err := pgx.Connect(ctx, os.Args[1])
	if err != nil { panic(err) }
	if err := connection.QueryRow(ctx, os.Args[2], os.Args[3], os.Args[4]).Scan(&rowCount); err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(rowCount)
}
"""


def check_comparison() -> tuple[bool, str]:
    with Cluster(postgres_listen="0.0.0.0:5432") as cluster:
        source_path = Path(cluster.directory, "main.go")
        source_path.write_text(CLIENT)
        client_path = cluster.build_program(str(source_path))
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        events = [{"id": 1, "ended": "2027-01-05T10:00:00Z"}, {"id": 2}, {"id": 3}]
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, events)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key) == 3, "the events are not visible")
        url = f"postgres://any:{api_key}@{cluster.gateway.address}:5432/any?sslmode=disable"
        parameters = [f"{YEAR}-12-31 00:00:00+00", f"{YEAR}-01-01 00:00:00+00"]
        output = subprocess.check_output([client_path, url, STATEMENT, *parameters], text=True, timeout=30).strip()
        return output != "2", f"the result is {output[:100]!r}, expected '2'"


run_case(check_comparison)
