"""Saved tables of timestamps in several time zones, through the proxy and in PostgreSQL.

    zoned_tables.py POSTGRESQL CHECK
"""

import sys

import psycopg

proxy = psycopg.connect(autocommit=True)
judge = psycopg.connect(sys.argv[1], port=5432, autocommit=True)
NEW_YORK, MONTH = "America/New_York", "DATE_TRUNC('month', date)"
# The clocks change between some of these months, so the days are not all as long.
HOURS = "SELECT SUM(EXTRACT(EPOCH FROM {0} + INTERVAL '70 days') - EXTRACT(EPOCH FROM {0}))::bigint FROM {1}"


def both(zone: str, *statements: str) -> None:
    for db in [proxy, judge]:
        for sql in [f"SET TIME ZONE '{zone}'", *statements]:
            db.execute(sql)


def agrees(sql: str) -> None:
    ours, theirs = (db.execute(sql).fetchall() for db in [proxy, judge])
    assert ours == theirs, (sql, ours, theirs)


def is_refused(sql: str) -> None:
    try:
        proxy.execute(sql)
    except psycopg.Error as error:
        assert "time zone" in str(error), (sql, error)
    else:
        raise AssertionError(f"{sql} is not refused")


def other_zones() -> None:
    for number, (filled, read) in enumerate([("UTC", NEW_YORK), (NEW_YORK, "UTC"), (NEW_YORK, "Asia/Tokyo")]):
        name = f"months{number}"
        both(
            filled,
            f"CREATE TABLE {name} AS SELECT id, {MONTH} AS m FROM t",
            f"CREATE VIEW view_{name} AS SELECT m AS renamed FROM {name}",
            f"CREATE TABLE copy_{name} AS SELECT MAX(m) + INTERVAL '1 day' AS m FROM {name}",
            f"CREATE TABLE series_{name} AS SELECT * FROM generate_series(DATE '2020-02-01', DATE '2020-04-01', '1 month') s(m)",
        )
        queries = [f"SELECT m::date FROM {table} ORDER BY 1" for table in [name, f"copy_{name}", f"series_{name}"]]
        queries += [f"SELECT COUNT(*) FROM view_{name} WHERE renamed >= DATE '2020-12-01'", f"SELECT b::date FROM {name} s(a, b) ORDER BY 1"]
        both(read)
        for sql in [*queries, f"CREATE TABLE days AS SELECT m::date FROM {name}", f"INSERT INTO {name} VALUES (9, '2020-01-01')"]:
            is_refused(sql)
        agrees(f"SELECT COUNT(*), MAX(id) FROM {name}")
        proxy.execute(f"REFRESH TABLE {name}")
        both(filled.lower())
        for sql in queries:
            agrees(sql)


def plain_times() -> None:
    for number, filled in enumerate(["UTC", NEW_YORK]):
        both(
            filled,
            f"CREATE TABLE cast{number} AS SELECT {MONTH}::timestamp AS m FROM t",
            f"CREATE TABLE declared{number} (m TIMESTAMP)",
            f"INSERT INTO declared{number} SELECT {MONTH} FROM t",
            f"CREATE TABLE beside{number} AS SELECT {MONTH} AS zoned, DATE_TRUNC('month', date::timestamp) AS m FROM t",
            f"CREATE TABLE derived{number} AS SELECT MIN(m) OVER (ORDER BY zoned) AS m FROM beside{number}",
            f"CREATE TABLE filtered{number} AS SELECT date + INTERVAL '1 day' AS m FROM t WHERE {MONTH} > DATE '2020-06-01'",
        )
        for read in ["UTC", NEW_YORK, "Asia/Tokyo"]:
            both(read)
            for table in ["cast", "declared", "beside", "derived", "filtered"]:
                agrees(HOURS.format("m", f"{table}{number}"))
                agrees(f"SELECT m FROM {table}{number} ORDER BY 1")


def changes() -> None:
    both(
        "UTC",
        f"CREATE TABLE zoned AS SELECT {MONTH} AS m FROM t",
        "TRUNCATE zoned",
        "CREATE TABLE plain AS SELECT date::timestamp AS m FROM t",
        f"INSERT INTO plain SELECT {MONTH} FROM t",
    )
    # An empty table has no zone yet.
    both(
        NEW_YORK,
        "INSERT INTO zoned SELECT date FROM t",
        "INSERT INTO zoned VALUES ('2020-05-01'), (NULL)",
        "DELETE FROM zoned WHERE m > DATE '2021-01-01'",
        "CREATE TABLE copied AS SELECT * FROM zoned",
    )
    agrees(HOURS.format("m", "plain"))
    for table in ["zoned", "copied"]:
        agrees(f"SELECT m::date FROM {table} ORDER BY 1")
        is_refused(HOURS.format("m", table))
    both("UTC")
    is_refused("SELECT m FROM copied")
    # PostgreSQL stores 01:00, since the clocks skipped that midnight.
    both("America/Sao_Paulo")
    is_refused("INSERT INTO plain SELECT DATE_TRUNC('day', DATE '2018-11-04')")


globals()[sys.argv[2]]()
