"""Prints, as JSON, the tables and columns that SQLAlchemy, pandas and asyncpg find at the URL in the first argument."""
import asyncio
import json
import sys

import asyncpg
import pandas
import sqlalchemy

COLUMNS_SQL = "SELECT column_name, data_type, ordinal_position FROM information_schema.columns WHERE table_name = $1 ORDER BY ordinal_position LIMIT 2"


async def list_with_asyncpg(url: str) -> dict[str, object]:
    async with asyncpg.create_pool(url, min_size=1, max_size=1) as pool:
        tables = await pool.fetch("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1")
        return {"tables": [row[0] for row in tables], "columns": [list(row) for row in await pool.fetch(COLUMNS_SQL, "audit_log")]}


def list_with_sqlalchemy(url: str) -> dict[str, object]:
    engine = sqlalchemy.create_engine(url.replace("postgres:", "postgresql+psycopg2:"))
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine)
    return {
        "tables": sorted(metadata.tables),
        "has_logs": sqlalchemy.inspect(engine).has_table("logs"),
        "columns": [f"{column.name} {column.type}" for column in metadata.tables["audit_log"].columns],
        "statuses": pandas.read_sql_table("audit_log", engine)["http.status"].tolist(),
    }


print(json.dumps({"sqlalchemy": list_with_sqlalchemy(sys.argv[1]), "asyncpg": asyncio.run(list_with_asyncpg(sys.argv[1]))}))
