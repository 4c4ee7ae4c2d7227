"""The strings in a choice with a parameter that spells a number or a boolean are compared like extracted text. Requires go.

CONTROL=1 writes $1::TEXT.
"""
import json
import subprocess
from pathlib import Path

from cluster import IS_CONTROL, Cluster, require_condition, run_case

PARAMETER = "$1::TEXT" if IS_CONTROL else "$1"
EVENTS = [{"name": "true"}, {"name": "abc"}]
CONDITIONS_AND_PARAMETERS = [f"coalesce(name, nullif({PARAMETER}, '')) != {PARAMETER}", "t", f"coalesce(name, {PARAMETER}) != coalesce(alias, {PARAMETER})", "5"]
EXPECTED = ["2", "2"]
CLIENT = """package main

import ("context"; "fmt"; "os"; "github.com/jackc/pgx/v5")

func main() {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, os.Args[1])
	if err != nil { panic(err) }
	for index := 2; index < len(os.Args); index += 2 {
		var rowCount int
		if err := connection.QueryRow(ctx, "SELECT count(*) FROM logs WHERE "+os.Args[index], os.Args[index+1]).Scan(&rowCount); err != nil { panic(err) }
		fmt.Println(rowCount)
	}
}
"""


def check_results() -> tuple[bool, str]:
    with Cluster(postgres_listen="0.0.0.0:5432") as cluster:
        source_path = Path(cluster.directory, "main.go")
        source_path.write_text(CLIENT)
        client_path = cluster.build_program(str(source_path))
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        require_condition(cluster.ingest_body(api_key, "\n".join(map(json.dumps, EVENTS)))[0] == 200, "the events were refused")
        require_condition(cluster.count_stored_rows(api_key) == len(EVENTS), "the events are not visible")
        url = f"postgres://any:{api_key}@{cluster.gateway.address}:5432/any?sslmode=disable"
        actual = subprocess.check_output([client_path, url, *CONDITIONS_AND_PARAMETERS], text=True, timeout=30).split()
        return actual != EXPECTED, f"the counts are {actual}, expected {EXPECTED}"


run_case(check_results)
