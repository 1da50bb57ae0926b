"""The same prepared statements against the proxy, which the PG* variables name, and against PostgreSQL.

    prepared.py POSTGRESQL COMMAND THAT CHANGES THE SCHEMA...
"""

import subprocess
import sys
from datetime import date, datetime
from decimal import Decimal

import psycopg
from psycopg.adapt import Transformer
from psycopg.types.numeric import Int4, Int8

proxy = psycopg.connect(autocommit=True)
judge = psycopg.connect(sys.argv[1], port=5432, autocommit=True)
NUMERIC, TEXT, VARCHAR = 1700, 25, 1043
NUMBERS = [Decimal(text) for text in ["2", "2.5", "100", "-0.125", "5000000000"]]


def same(ours, theirs):
    is_fraction = isinstance(ours, float) and theirs is not None
    return abs(ours - float(theirs)) <= 1e-12 * abs(ours) + 1e-15 if is_fraction else ours == theirs


def compare(ours, theirs, *context):
    assert len(ours) == len(theirs) and all(same(*pair) for rows in zip(ours, theirs) for pair in zip(*rows)), (ours, theirs, context)


def run_prepared(db, name, values):
    """As JDBC does: the types are asked for once, and the rows come in binary."""
    result = db.pgconn.exec_prepared(name, values, result_format=1)
    assert result.status == psycopg.pq.ExecStatus.TUPLES_OK, result.error_message
    read = lambda at, data: data and Transformer(db).get_loader(told[db, name][at], 1).load(data)
    return [[read(at, result.get_value(row, at)) for at in range(result.nfields)] for row in range(result.ntuples)]


def prepare(db, name, sql, types):
    db.pgconn.prepare(name, sql.encode(), types)
    described = db.pgconn.describe_prepared(name)
    assert described.status == psycopg.pq.ExecStatus.COMMAND_OK, (sql, described.error_message)
    told[db, name] = [described.ftype(at) for at in range(described.nfields)]


def refused(sql, words):
    try:
        raise AssertionError(proxy.execute(sql).fetchall())
    except psycopg.Error as error:
        assert words in str(error), error


told = {}
for sql, values in [
    ("SELECT SUM(systolic) / %s, SUM(systolic) * %s FROM t", NUMBERS),
    ("SELECT SUM(systolic * %s) / 5 FROM t", [Int8(1), Int8(2**40), Int4(3), Decimal(1)]),
    ("SELECT systolic FROM t ORDER BY %s, id LIMIT %s", [1, Int8(2)]),
    ("SELECT id FROM t ORDER BY id OFFSET %s", [0, 1]),
    ("SELECT ROUND(AVG(systolic) / 3, %s) FROM t", [Int4(1), Int4(3)]),
    ("SELECT COUNT(*) FROM t WHERE day + %s > '2020-02-01'", [Int4(1), Int4(2)]),
    ("SELECT COUNT(*) FROM t WHERE day < %s", [date(2021, 1, 1), datetime(2020, 1, 31, 0, 0, 1), None]),
]:
    for value in values:
        for is_binary in [False, True]:
            ask = lambda db: db.execute(sql, [value] * sql.count("%s"), binary=is_binary, prepare=True).fetchall()
            compare(ask(proxy), ask(judge), sql, value)

for name, sql, types, values in [
    (b"product", "SELECT SUM(systolic) * $1, $1 * COUNT(*) / 3 FROM t", [NUMERIC], [[str(it).encode()] for it in NUMBERS] + [[None]]),
    (b"like", "SELECT COUNT(*), MAX(town || $1) FROM t WHERE town LIKE $1", [VARCHAR], [[b"M%"], ["Má%".encode()]]),
    (b"unit", "SELECT MAX(DATE_TRUNC($1, day::timestamp)) FROM t", [TEXT], [[b"year"], [b"month"]]),
]:
    for db in [proxy, judge]:
        prepare(db, name, sql, types)
    for value in values:
        compare(run_prepared(proxy, name, value), run_prepared(judge, name, value), sql, value)

prepare(proxy, b"all", "SELECT * FROM t ORDER BY id", [])
before = run_prepared(proxy, b"all", [])
proxy.execute("CREATE VIEW deaths AS SELECT id FROM t")
proxy.execute("CREATE VIEW pressures (id, high, low) AS SELECT * FROM t")
proxy.execute("CREATE VIEW highs AS SELECT 2 * systolic AS twice FROM t")
subprocess.run(sys.argv[2:], check=True)

assert b"must not change result type" in proxy.pgconn.exec_prepared(b"all", []).error_message
refused("SELECT COUNT(*) FROM deaths", "both a table and a view")
refused("SELECT MAX(high) FROM pressures", "those have changed")
assert proxy.execute("SELECT MAX(twice) FROM highs").fetchall() == [(200,)]
for db in [proxy, psycopg.connect(autocommit=True)]:
    for setting in ["RESET snapshot", "SET snapshot = 1"]:
        db.execute(setting)
        row = db.cursor(row_factory=psycopg.rows.dict_row).execute("SELECT * FROM t WHERE id = %s", [1], binary=True).fetchone()
        assert (row["systolic"], row["diastolic"]) == (100, 80), (setting, row)
assert run_prepared(proxy, b"all", []) == before
