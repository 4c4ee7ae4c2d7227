"""Prints, as JSON, what pandas and asyncpg read from the database at the URL in the first argument."""
import asyncio
import datetime
import json
import sys

import asyncpg
import pandas
import sqlalchemy

POOLED_SQL = """SELECT count(*), avg(ratio), max(message), sum(n)::INT FROM logs
    WHERE n >= $1::INT AND _time < $2::TIMESTAMPTZ + $3::INTERVAL AND message = $4 AND failed = $5::BOOLEAN LIMIT $6"""


async def query_pool_twice(url: str) -> list[list[object]]:
    """The pool resets its connection between the two queries."""
    start = datetime.datetime.fromtimestamp(1799380800, datetime.timezone.utc)
    async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
        return [list(await pool.fetchrow(POOLED_SQL, 1, start, datetime.timedelta(seconds=3.5), "café", True, 1)) for _ in range(2)]


def query_data_frame(url: str) -> list[dict[str, object]]:
    engine = sqlalchemy.create_engine(url.replace("postgres:", "postgresql+psycopg2:"))
    return pandas.read_sql("SELECT n, failed FROM logs WHERE n = %(n)s", engine, params={"n": 1}).to_dict("records")


print(json.dumps({"pandas": query_data_frame(sys.argv[1]), "asyncpg": asyncio.run(query_pool_twice(sys.argv[1]))}))
