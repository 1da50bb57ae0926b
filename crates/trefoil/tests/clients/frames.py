"""Python's other ways to PostgreSQL, and the statements that they send. The connection comes from the PG* variables."""

import asyncio
import os
from datetime import date, timedelta
from decimal import Decimal

import adbc_driver_postgresql.dbapi
import asyncpg
import ibis
import polars
import psycopg
import pyodbc

HOST, PORT, USER, PASSWORD = (os.environ["PG" + name] for name in ("HOST", "PORT", "USER", "PASSWORD"))
URI = f"postgresql://{USER}:{PASSWORD.replace(' ', '%20')}@{HOST}:{PORT}/trefoil?sslmode=disable"
BY_HOSPITAL = "SELECT hospital_id, MAX(day) AS last, COUNT(*) AS n FROM visits GROUP BY 1 ORDER BY 1"
EXPECTED = {"hospital_id": [1, 2], "last": [date(2021, 3, 2), date(2024, 2, 29)], "n": [2, 2]}
COLUMNS = ["person", "hospital_id", "day", "ward", "cost"]


def same(got, expected):
    assert got == expected, got


with psycopg.connect(autocommit=True) as connection:
    sql = "SELECT COUNT(*) FROM visits WHERE person = ANY(%s) AND ward <> ALL(%s) AND day + %s > '2021-03-10'"
    same(connection.execute(sql, [[1, 3], ["b,c", 'a"'], timedelta(days=2)]).fetchone(), (1,))
    same(connection.execute("SELECT COUNT(*) FROM visits WHERE person = ANY(%s)", [[]]).fetchone(), (0,))

    connection.execute("PREPARE above (numeric) AS SELECT COUNT(*) FROM visits WHERE cost > $1")
    same(connection.execute("EXECUTE above (10 + 1)").fetchone(), (1,))

    with connection.transaction(), connection.cursor("days") as cursor:
        cursor.execute("SELECT day FROM visits WHERE cost > %s ORDER BY 1", [0])
        same(cursor.fetchmany(2), [(date(2021, 3, 1),), (date(2021, 3, 9),)])
        same(cursor.fetchall(), [(date(2024, 2, 29),)])

with adbc_driver_postgresql.dbapi.connect(URI) as connection, connection.cursor() as cursor:
    cursor.execute(BY_HOSPITAL)
    same(cursor.fetch_arrow_table().to_pydict(), EXPECTED)
    same(connection.adbc_get_table_schema("visits").names, COLUMNS)
    assert "visits" in str(connection.adbc_get_objects().read_all().to_pylist())

same(polars.read_database_uri(BY_HOSPITAL, URI).to_dict(as_series=False), EXPECTED)


async def through_asyncpg():
    connection = await asyncpg.connect(URI)
    sql = "SELECT cost FROM visits WHERE person = ANY($1) AND day > $2 AND ward = $3 AND cost / $4 > 1 LIMIT $5"
    same(await connection.fetchval(sql, [1, 2], date(2021, 3, 2), "icu", 3, 1), Decimal("99.00"))
    same(await connection.fetchval("SELECT SUM(person / $1) FROM visits WHERE ward IS NULL", 2), 1)
    await connection.close()


asyncio.run(through_asyncpg())

odbc = pyodbc.connect(f"Driver={{PostgreSQL Unicode}};Server={HOST};Port={PORT};Database=trefoil", uid=USER, pwd=PASSWORD)
same([column.column_name for column in odbc.cursor().columns("visits")], COLUMNS)
same(odbc.execute("SELECT COUNT(*) FROM visits WHERE hospital_id = ?", 2).fetchval(), 2)

backend = ibis.postgres.connect(host=HOST, port=PORT, user=USER, password=PASSWORD, database="trefoil")
same(backend.list_tables(), ["visits"])
visits = backend.table("visits")
grouped = visits.group_by("hospital_id").aggregate(last=visits.day.max(), n=visits.count()).order_by("hospital_id")
same(grouped.to_pyarrow().to_pydict(), EXPECTED)
same(backend.sql(BY_HOSPITAL).n.sum().execute(), 4)
