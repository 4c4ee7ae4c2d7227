"""A date before 1678 must not become a time in 1677, and the average of a date minus a stored date must have a result.

CONTROL=1 uses a date in 2001, and casts the field to DATE.
"""
from cluster import IS_CONTROL, Cluster, require_condition, run_case


def check_dates() -> tuple[bool, str]:
    with Cluster() as cluster:
        cluster.start_nodes()
        api_key = cluster.create_tenant("acme")
        cluster.ingest_body(api_key, '{"due":"2020-01-05"}')
        require_condition(cluster.count_stored_rows(api_key) == 1, "the row count is not 1")

        def select_expression(expression: str) -> tuple[int, str]:
            return cluster.gateway.send_request("POST", "/v1/query", api_key, {"sql": f"SELECT {expression} FROM logs"})

        is_saturated = "1677-09-21T" in select_expression("DATE '2001-01-01'" if IS_CONTROL else "DATE '0001-01-01'")[1]
        status, _ = select_expression("avg(current_date - due::DATE)" if IS_CONTROL else "avg(current_date - due)")
        return is_saturated or status != 200, f"the date becomes a time in 1677: {is_saturated}; the average gets {status}"


run_case(check_dates)
