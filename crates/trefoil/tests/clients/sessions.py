"""The same statements against the proxy, which the PG* variables name, and against PostgreSQL.

    sessions.py POSTGRESQL CHECK
"""

import sys
from datetime import date
from decimal import Decimal

import psycopg
from psycopg.types.numeric import Int4

proxy = psycopg.connect(autocommit=True)
judge = psycopg.connect(sys.argv[1], port=5432, autocommit=True)


def compare(sql, *values, has_names=True):
    ours, theirs = (db.execute(sql, values) for db in [proxy, judge])
    assert ours.fetchall() == theirs.fetchall(), (sql, values)
    names = lambda cursor: [column.name for column in cursor.description]
    assert not has_names or names(ours) == names(theirs), (sql, names(ours))


def names():
    day = date(2020, 1, 1)
    compare("SELECT %s, id FROM t ORDER BY date", day)
    compare("SELECT DISTINCT ON (date) ((%s)), id IS DISTINCT FROM 1, %s FROM t ORDER BY date", day, day)
    compare("SELECT id, (SELECT %s), %s AS x, %s y, %s::text, GREATEST(id, %s, 2) FROM t ORDER BY date, %s, id", day, 1, 2, 3, 4, 5)
    compare("SELECT %s UNION ALL VALUES (1), (%s) ORDER BY 1", 7, 8)


def places():
    compare("SELECT id FROM t ORDER BY id OFFSET %s ROWS FETCH NEXT %s ROWS ONLY", 1, 1)
    compare("SELECT id FROM t ORDER BY id FETCH FIRST %s ROWS ONLY", Int4(2))
    for value in [1e-05, -2.5e-7, 1e16, Decimal("1E+3"), Decimal("-1.5E-7")]:
        compare("SELECT MAX(id) * %t FROM t", value)


def descriptions():
    for sql in [
        b"SELECT NTILE($1) OVER (ORDER BY id), LAG(id, $1) OVER (ORDER BY id) FROM t ORDER BY id",
        b"SELECT PERCENTILE_DISC($1) WITHIN GROUP (ORDER BY id) FROM t",
    ]:
        answers = []
        for db in [proxy, judge]:
            db.pgconn.prepare(b"", sql)
            described = db.pgconn.describe_prepared(b"")
            result = db.pgconn.exec_prepared(b"", [b"2" if b"NTILE" in sql else b"0.5"])
            rows = [[result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)]
            answers.append((described.error_message, described.nfields, rows))
        assert answers[0] == answers[1], answers


def catalog():
    columns = "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 AND {} ORDER BY attnum"
    for condition, value in [("attnotnull = %s", True), ("attnum + 0 < %s", 2), ("attnotnull <> %s", "t")]:
        for table in ["t", 'public."t"', "T"]:
            compare(columns.format(condition), table, value)
            assert len(proxy.execute(columns.format(condition), [table, value]).fetchall()) == 1


def rollbacks():
    """PostgreSQL has no snapshots to choose from, so a setting of its own stands in."""
    count = lambda: proxy.execute("SELECT COUNT(*) FROM t", prepare=False).fetchone()[0]
    for statement in """
        BEGIN; SET snapshot = 1; ROLLBACK; BEGIN; SET snapshot = 1; BEGIN; COMMIT; ROLLBACK;
        BEGIN; RESET snapshot; SAVEPOINT a; SET snapshot = 1; SAVEPOINT b; ROLLBACK TO a; SET snapshot = 1;
        ROLLBACK WORK TO SAVEPOINT a; SAVEPOINT a; RELEASE a; ABORT
    """.split(";"):
        proxy.execute(statement)
        judge.execute(statement.replace("snapshot", "geqo_threshold").replace("= 1", "= 3"))
        is_set = judge.execute("SHOW geqo_threshold", prepare=False).fetchone() == ("3",)
        assert count() == (3 if is_set else 4), statement

    for messages in [
        ["SET snapshot = 1; SELECT nothing"],
        ["BEGIN", "SET snapshot = 1", "SELECT nothing", "COMMIT"],
        ["BEGIN", "SET snapshot = 1", "SELECT nothing + %s", "COMMIT"],
        ["BEGIN; SET snapshot = 1; COMMIT; SELECT nothing"],
        ["BEGIN; SET snapshot = 1; SAVEPOINT a; SELECT nothing", "ROLLBACK TO a", "COMMIT"],
    ]:
        for message in messages:
            for db, sql in [(proxy, message), (judge, message.replace("snapshot = 1", "geqo_threshold = 3"))]:
                try:
                    db.execute(sql, [1] if "%s" in sql else None, prepare=False)
                except psycopg.Error:
                    assert "nothing" in sql, sql
        is_set = judge.execute("SHOW geqo_threshold", prepare=False).fetchone() == ("3",)
        assert count() == (3 if is_set else 4), messages
        proxy.execute("RESET ALL"), judge.execute("RESET ALL")

    views = "SELECT viewname FROM pg_views WHERE schemaname = 'public' AND viewname <> 'temp' ORDER BY 1"
    for statement in """
        CREATE VIEW v AS SELECT 1 AS n; CREATE VIEW w AS SELECT n + 10 AS n FROM v; CREATE TEMP VIEW temp AS SELECT 0 AS n;
        BEGIN; CREATE OR REPLACE VIEW v AS SELECT 2 AS n; SAVEPOINT a; CREATE VIEW x AS SELECT 3;
        CREATE OR REPLACE TEMP VIEW temp AS SELECT 100 AS n; ROLLBACK TO a; ROLLBACK;
        BEGIN; CREATE OR REPLACE VIEW v AS SELECT 4 AS n; COMMIT; BEGIN; DROP VIEW w; DROP VIEW v; ROLLBACK
    """.split(";"):
        for db in [proxy, judge]:
            db.execute(statement)
        compare(views)
        if statement.split()[0] in ["ROLLBACK", "COMMIT"]:
            compare("SELECT w.n + temp.n FROM w, temp")


globals()[sys.argv[2]]()
