"""A group key such as greatest(coalesce(ended, $1), started) cannot be compared after grouping if $1 is a timestamp.

Requires go. CONTROL=1 writes $1::TIMESTAMPTZ.
"""
import json
import subprocess
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case

KEY = "greatest(coalesce(ended, $1::TIMESTAMPTZ), started)" if IS_CONTROL else "greatest(coalesce(ended, $1), started)"
STATEMENT = f"SELECT count(*) FROM logs GROUP BY {KEY} HAVING {KEY} > '2027-01-05T11:00:00Z'"
CLIENT = """package main

import ("context"; "fmt"; "os"; "github.com/jackc/pgx/v5")

func main() {
	ctx, rowCount := context.Background(), 0
	connection, err := pgx.Connect(ctx, os.Args[1])
	if err != nil { panic(err) }
	if err := connection.QueryRow(ctx, os.Args[2], "2027-01-05T12:00:00Z").Scan(&rowCount); err != nil {
		fmt.Println(err)
		return
	}
	fmt.Println(rowCount)
}
"""


def check_group_key() -> tuple[bool, str]:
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
        output = subprocess.check_output([client_path, url, STATEMENT], text=True, timeout=30).strip()
        return output != "2", f"the result is {output[:100]!r}, expected '2'"


run_case(check_group_key)
