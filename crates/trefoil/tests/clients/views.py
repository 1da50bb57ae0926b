"""The lasting view `paid`, from each of Python's clients. The connection comes from the PG* variables."""

import asyncio
import os

import asyncpg
import ibis
import pandas
import polars
import sqlalchemy

HOST, PORT, USER, PASSWORD = (os.environ["PG" + name] for name in ("HOST", "PORT", "USER", "PASSWORD"))
URI = f"postgresql://{USER}:{PASSWORD.replace(' ', '%20')}@{HOST}:{PORT}/trefoil?sslmode=disable"

for driver in ["psycopg", "psycopg2"]:
    engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
    assert sqlalchemy.inspect(engine).get_view_names() == ["paid"]
    assert sorted(pandas.read_sql_table("paid", engine, schema="public").cost) == [10.5, 99]
for engine in ["connectorx", "adbc"]:
    assert polars.read_database_uri("SELECT COUNT(*) FROM paid", URI, engine=engine).item() == 2
backend = ibis.postgres.connect(host=HOST, port=PORT, user=USER, password=PASSWORD, database="trefoil")
assert backend.table("paid").count().execute() == 2


async def through_a_pool():
    async with asyncpg.create_pool(URI, min_size=1, max_size=1) as pool:
        assert [await pool.fetchval("SELECT COUNT(*) FROM paid WHERE cost > $1", cost) for cost in [1, 50]] == [2, 1]


asyncio.run(through_a_pool())
