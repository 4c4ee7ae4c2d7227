"""A timestamp parameter with a UTC offset is compared as text once a subquery or a choice passes it on. Requires go.

CONTROL=1 writes $1::TIMESTAMPTZ.
"""
import json
import subprocess
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case

PARAMETER = "$1::TIMESTAMPTZ" if IS_CONTROL else "$1"
CLIENT = """package main

import ("context"; "fmt"; "os"; "time"; "github.com/jackc/pgx/v5")

func main() {
	ctx, noon := context.Background(), time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	connection, err := pgx.Connect(ctx, os.Args[1])
	if err != nil { panic(err) }
	for _, sql := range os.Args[2:] {
		var rowCount int
		if err := connection.QueryRow(ctx, sql, noon).Scan(&rowCount); err != nil { panic(err) }
		fmt.Println(rowCount)
	}
}
"""


def check_time_parameter() -> tuple[bool, str]:
    with Cluster(postgres_listen="0.0.0.0:5432") as cluster:
        source_path = Path(cluster.directory, "main.go")
        source_path.write_text(CLIENT)
        client_path = cluster.build_program(str(source_path))
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        events = [{"_time": "2027-01-05T00:00:00Z", "ended_at": f"2027-01-05T{hour:02}:00:00Z"} for hour in range(24)]
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, events)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key) == 24, "the events are not visible")
        statements = [f"WITH a AS (SELECT {PARAMETER} AS since) SELECT count(*) FROM logs, a WHERE ended_at > since",
                      f"SELECT count(*) FROM logs WHERE ended_at > (SELECT coalesce(max(ended_at), {PARAMETER}) FROM logs WHERE ended_at IS NULL)",
                      f"SELECT count(*) FROM logs WHERE ended_at > (SELECT max({PARAMETER}) FROM logs)",
                      f"SELECT count(*) FROM logs WHERE ended_at IN (coalesce({PARAMETER}, ended_at))",
                      f"SELECT count(*) FROM logs WHERE ended_at IS NOT DISTINCT FROM coalesce({PARAMETER}, ended_at)"]
        expected = ["11", "11", "11", "1", "1"]
        url = f"postgres://any:{api_key}@{cluster.gateway.address}:5432/any?sslmode=disable"
        actual = subprocess.check_output([client_path, url, *statements], text=True, timeout=30).split()
        return actual != expected, f"the counts are {actual}, expected {expected}"


run_case(check_time_parameter)
