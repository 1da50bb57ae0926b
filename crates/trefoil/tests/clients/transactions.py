"""Transactions on saved tables, through the proxy and in PostgreSQL.

    transactions.py POSTGRESQL CHECK
"""

import asyncio
import datetime
import os
import random
import sys
import time
from urllib.parse import quote

import asyncpg
import polars
import psycopg

proxy = psycopg.connect(autocommit=True)
judge = psycopg.connect(sys.argv[1], port=5432, autocommit=True)


def compare(sql):
    ours, theirs = (db.execute(sql).fetchall() for db in [proxy, judge])
    assert ours == theirs, (sql, ours, theirs)


def interleaved():
    """PostgreSQL runs only what the proxy has committed, in that order."""
    for db in [proxy, judge]:
        db.execute("CREATE TABLE a (n BIGINT); CREATE TABLE b (n BIGINT)")
    chance, conflicts = random.Random(1), 0
    sessions = [(psycopg.connect(), []) for _ in range(3)]
    for step in range(150):
        at, name = chance.randrange(3), chance.choice("ab")
        db, pending = sessions[at]
        ending = chance.choice(["commit", "commit", "commit", "rollback", "close"] + [None] * 7)
        if not ending:
            pending.append(chance.choice([
                f"INSERT INTO {name} VALUES ({step})",
                f"INSERT INTO {name} SELECT id + {step} FROM t",
                f"DELETE FROM {name} WHERE n % 2 = 0; INSERT INTO {name} VALUES (0)",
                f"DROP TABLE {name}; CREATE TABLE {name} (n BIGINT)",
                f"SAVEPOINT s; TRUNCATE {name}; ROLLBACK TO s",
            ]))
            db.execute(pending[-1])
            continue
        try:
            getattr(db, ending)()
            if ending == "commit":
                judge.execute(";".join(["BEGIN", *pending, "COMMIT"]))
        except psycopg.errors.SerializationFailure:
            conflicts += 1
        sessions[at] = (psycopg.connect() if db.closed else db, [])
        compare("SELECT 1, n FROM a UNION ALL SELECT 2, n FROM b ORDER BY 1, 2")
    assert 0 < conflicts < 20, conflicts


def dependents():
    drop, view = "DROP TABLE a", "CREATE VIEW v AS SELECT * FROM a"
    for first, second in [(view, drop), (drop, view)]:
        proxy.execute("CREATE TABLE a (n BIGINT)")
        slow = psycopg.connect()
        slow.execute(first)
        proxy.execute(second)
        assert slow.pgconn.exec_(b"COMMIT").error_field(ord("C")) == b"40001", first


def copies():
    for db in [proxy, judge]:
        db.execute("CREATE TABLE a (n BIGINT, s TEXT)")
        for options, data in [("", "1\tit's\\t\\\\\n2\t\\N\n\\.\n"), ("CSV HEADER", 'n,s\n3,""\n4,"a,\n"""\n'), ("", "")]:
            with db.cursor().copy(f"COPY a (n, s) FROM STDIN {options}") as copy:
                copy.write(data)
        for data in ["5\ta\nsix\tb\n", "5\ta\n6\n"]:
            try:
                with db.cursor().copy("COPY a FROM STDIN") as copy:
                    copy.write(data)
            except psycopg.Error:
                continue
            raise AssertionError(data)
    compare("SELECT * FROM a ORDER BY 1")


def last_answer(db: psycopg.Connection, script: str) -> object:
    """What the last statement gives, if each is sent by itself."""
    for sql in script.split("; "):
        try:
            cursor = db.execute(sql)
            answer = cursor.description and cursor.fetchall()
        except psycopg.Error:
            answer = "refused"
    db.execute("ROLLBACK")
    return answer


def statements() -> None:
    for script in [
        "CREATE VIEW a AS SELECT 65 AS n; CREATE VIEW b AS SELECT n / 10 FROM a; CREATE OR REPLACE VIEW a AS SELECT 65.0 AS n; SELECT * FROM b",
        "CREATE TABLE i (n INT); INSERT INTO i SELECT id > 1 FROM t; SELECT * FROM i",
        "BEGIN; SET LOCAL statement_timeout = '7001ms'; SHOW statement_timeout",
        "BEGIN; SET LOCAL statement_timeout = '7001ms'; COMMIT; SHOW statement_timeout",
        "BEGIN; SET LOCAL statement_timeout = '7001ms'; RESET ALL; SHOW statement_timeout",
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT 1; ROLLBACK; FETCH c",
        "BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT 1; COMMIT; BEGIN; ROLLBACK; FETCH c",
        "PREPARE q(int) AS INSERT INTO i VALUES ($1); EXECUTE q(7); SELECT * FROM i",
        "INSERT INTO i VALUES (8), (1 < 2); INSERT INTO i VALUES (true::int); EXECUTE q(true); SELECT * FROM i ORDER BY 1",
        "CREATE TABLE f (b BOOL); INSERT INTO f VALUES (1); INSERT INTO f VALUES ('t'), (NULL), (1 > 2); SELECT * FROM f ORDER BY 1",
        "CREATE TABLE s (n SMALLINT); INSERT INTO s SELECT 32768; INSERT INTO s SELECT -32768; INSERT INTO s SELECT 32767.5; SELECT * FROM s",
        "INSERT INTO s SELECT n * 5000 FROM i; INSERT INTO s SELECT n * 1000 FROM i; SELECT * FROM s ORDER BY 1",
        "DECLARE d CURSOR WITH HOLD FOR SELECT 1;SELECT nothing; FETCH d",
        "BEGIN; SAVEPOINT a; DECLARE d CURSOR WITH HOLD FOR SELECT 1; ROLLBACK TO a; DECLARE e CURSOR WITH HOLD FOR SELECT 2; COMMIT; FETCH d",
        "SELECT nothing; FETCH e",
        "BEGIN;TRUNCATE i;COMMIT;INSRT INTO i VALUES (2); SELECT COUNT(*) FROM i",
        "BEGIN;TRUNCATE i;COMMIT;INSERT INTO i SELECT 1 FROM t WHERE; SELECT COUNT(*) FROM i",
        "BEGIN;TRUNCATE i;COMMIT;INSERT INTO i SELECT n FROM nothing; SELECT COUNT(*) FROM i",
        "BEGIN;CREATE TABLE j (n INT);COMMIT;INSERT INTO j SELECT n FROM s;DELETE FROM j WHERE n < 0; SELECT COUNT(*) FROM j",
        "SELECT CURRENT_DATE::text time, CURRENT_DATE::text zone",
    ]:
        ours, theirs = (last_answer(db, script) for db in [proxy, judge])
        assert ours == theirs, (script, ours, theirs)
    assert last_answer(proxy, "CREATE TABLE Ärzte (n INT)") == "refused"


def slips() -> None:
    """No statement runs if another of its text has a syntax error. Other errors come in their turn."""
    wrong = [
        "DROP TABL u", "DROP TABLE", "DROP TABLE u v", "DROP TABLE select", "DROP VIEW", "DROP VIEW IF EXIST v", "TRUNCATE u u",
        "INSERT u VALUES (1)", "INSERT INTO u VALUE (1)", "INSERT INTO u VALUES (1", "DELETE u", "DELETE FROM u WHERE", "DELETE FROM u WHER n = 1",
        "CREATE TABL v (n INT)", "CREATE TABLE v (n INT m INT)", "CREATE TABLE v AS SELEC 1", "CREATE VIEW v SELECT 1", "CREATE VIEW v (a b) AS SELECT 1",
        "DECLARE c CURSOR FOR SELEC 1", "DECLARE c CURSOR WITH HOLT FOR SELECT 1", "DECLARE c CURSOR WITH HOLD FOR SELECT 1 +",
        "FETCH", "FETCH 1 2 c", "MOVE 1 FROM", "CLOSE", "CLOSE c ALL", "DEALLOCATE p ALL", "EXECUTE", "EXECUTE p(1 +)", "EXECUTE p 1",
        "PREPARE p SELECT 1", "PREPARE p AS SELECT $1 +", "PREPARE p AS TRUNCATE u", "COPY u TOO STDOUT", "COPY (SELECT 1 +) TO STDOUT",
        "SET jit", "SET jit IS off", "SET jit = off on", "RESET", "SHOW", "SHOW jit jit", "EXPLAIN SELEC 1", "UPDATE u n = 1", "FROM u",
        "SELECT n day FROM u", "SELECT n FROM u AS user", "SELECT n FROM u WHERE n IS DISTINCT FROM 1 IS NULL", "SELECT INT 1 FROM u", "SELECT 1x FROM u",
        "SELECT 1 FROM u JOIN u v", "DELETE FROM u WHERE 0 < n < 9", "SELECT TOP 1 n FROM u", "SELECT n FROM u LIMIT 1, 2",
        "SELECT n FROM u FETCH 1", "SELECT relname FROM pg_class WHERE",
        "SELECT n FROM u v CLUSTER BY n", "SELECT n FROM u v MINUS SELECT 1", "SELECT n FROM u UNION BY NAME SELECT 1", "SELECT COUNT(DISTINCT *) FROM u",
        "SELECT LAG(n) IGNORE NULLS OVER () FROM u", "(SELECT n FROM u LIMIT 1) LIMIT 2", "((SELECT n FROM u ORDER BY 1)) ORDER BY 1", "VALUES ROW(1)",
        "SELECT 1 FROM u v CROSS APPLY u", "SELECT n FROM u v PIVOT (SUM(n) FOR n IN (1))", "SELECT TRY_CAST(n AS INT) FROM u", "SELECT SUM(n LIMIT 1) FROM u",
        "SELECT n FROM u WHERE 'a' RLIKE 'a'", "DELETE FROM u WHERE true XOR false", "SELECT n FROM u FETCH FIRST 1 PERCENT ROWS ONLY",
        "SELECT NULLIF(n) FROM u", "SELECT COALESCE() FROM u", "SELECT LEAST(DISTINCT n) FROM u", "SELECT n::INT(11) FROM u", "SELECT CAST(n AS VARCHAR(9 OCTETS)) FROM u",
        "SELECT CAST(n AS ENUM('a') UNSIGNED) FROM u", "SELECT 1L", "SELECT SUM(DISTINCT) FROM u", "SELECT ABS(SELECT 1)", "SELECT n FROM (u)", "VALUES ()",
        "SELECT :n", "SELECT ROUND(1)(2)", "SELECT n FROM u GROUP BY n WITH ROLLUP", "SELECT u.'n' FROM u", "SELECT n FROM 'u'", "SELECT ABS(n : 1) FROM u",
    ]  # fmt: skip
    right = [
        "SELECT nothing FROM u", "DROP TABLE nothing", "FETCH FORWARD 2 FROM nothing", "EXECUTE nothing(1)", "SET nothing TO 1", "SELECT 1 / 0",
        "CREATE TEMP VIEW v (a) AS SELECT 1;SELECT a, CURRENT_DATE FROM v;DROP VIEW v", "SHOW TRANSACTION ISOLATION LEVEL",
        "CREATE TEMP TABLE w (a DOUBLE PRECISION, b NUMERIC(9, 2) NOT NULL);COPY (SELECT a FROM nothing) TO STDOUT",
        "SELECT current_schema, 'pg_class'::regclass::oid FROM pg_namespace", "PREPARE q(int) AS SELECT $1;EXECUTE q(1);DEALLOCATE PREPARE q",
        "(SELECT COUNT(*) FROM u CROSS JOIN u v WHERE u.n = ANY (ARRAY[1]) LIMIT 1) ORDER BY 1 OFFSET 0",
    ]  # fmt: skip
    for db in [judge, proxy]:
        db.execute("CREATE TABLE u (n INT);INSERT INTO u VALUES (1)")
        for sql in wrong:
            assert last_answer(db, f"DROP TABLE u;COMMIT;{sql};SELECT 1") == "refused", (sql, db is judge)
            assert last_answer(db, "BEGIN; DROP TABLE u") is None, (sql, db is judge)
        for number, sql in enumerate(right):
            text = f"BEGIN;TRUNCATE u;INSERT INTO u VALUES ({number});COMMIT;{sql};TRUNCATE u; SELECT n FROM u"
            rows = [(number,)] if "nothing" in sql or "/ 0" in sql else []
            assert last_answer(db, text) == rows, (sql, db is judge)
        # No rollback takes these back.
        assert last_answer(db, "PREPARE r AS SELECT 1;SELECT 1 +; EXECUTE r") == "refused"
        assert last_answer(db, "DECLARE h CURSOR WITH HOLD FOR SELECT 1; MOVE h;SELEC; FETCH h") == [(1,)]
        assert last_answer(db, "BEGIN; ROLLBACK;SELEC; SELECT 1") == "refused"
    proxy.execute("SELECT 1; WITH a AS TABLE (SELECT 1 AS n) SELECT n FROM a")


def zoned_tables() -> None:
    for db in [proxy, judge]:
        db.execute("SET TIME ZONE 'America/New_York'")
        db.execute("CREATE TABLE weeks AS SELECT DATE_TRUNC('week', date) AS a, DATE_TRUNC('week', date + 70) AS b FROM t")
        db.execute("CREATE TABLE copied AS SELECT * FROM weeks; CREATE TABLE days AS SELECT a::date, b::date FROM weeks")
        db.execute("CREATE TABLE skipped AS SELECT DATE '2018-11-04' AS d")
    for table in ["weeks", "copied"]:
        assert last_answer(proxy, f"SELECT COUNT(*) FROM {table} WHERE b - a >= INTERVAL '70 days'") == "refused", table
        compare(f"SELECT a::date FROM {table} WHERE a < b ORDER BY 1")
    compare("SELECT COUNT(*) FROM days WHERE b::timestamp - a::timestamp >= INTERVAL '70 days'")
    hour = "SET TIME ZONE 'America/Sao_Paulo'; SELECT EXTRACT(HOUR FROM DATE_TRUNC('day', d)) FROM skipped"
    assert last_answer(proxy, hour) in ["refused", last_answer(judge, hour)]


def last_dropped() -> None:
    other = psycopg.connect(autocommit=True)
    last_answer(proxy, "CREATE TABLE codes AS SELECT 'january' AS code; DROP TABLE codes")
    last_answer(other, "CREATE TABLE codes AS SELECT 'february' AS code; DROP TABLE codes; CREATE TABLE codes (at TIMESTAMPTZ)")
    assert last_answer(proxy, "REVERT TABLE codes; SELECT code FROM codes") == [("february",)]
    # A drop that loses to another session's replaces nothing.
    proxy.execute("BEGIN; DROP TABLE codes")
    other.execute("INSERT INTO codes VALUES ('march'); DROP TABLE codes")
    assert last_answer(proxy, "COMMIT") == "refused"
    assert last_answer(proxy, "REVERT TABLE codes; SELECT code FROM codes ORDER BY 1") == [("february",), ("march",)]


def enclosed_lists() -> None:
    for db in [proxy, judge]:
        db.execute("CREATE TABLE codes (code TEXT)")
        for rows in ["(code) (VALUES ('007'), (250))", "((VALUES ('08'), (9)))", "(VALUES ('a')) UNION (VALUES ('b'))", "(VALUES ('c') LIMIT 1)"]:
            db.execute(f"INSERT INTO codes {rows}")
        db.execute("INSERT INTO codes (VALUES (%s), (6))", ["05"])
    compare("SELECT code FROM codes ORDER BY 1")


def public_names() -> None:
    for db in [proxy, judge]:
        db.execute("CREATE TEMP VIEW v AS SELECT 1 AS n; CREATE TEMP TABLE u AS SELECT 1 AS n")
        db.execute("DROP VIEW IF EXISTS public.v")
        for sql in ["DROP VIEW public.v", "TRUNCATE public.u", "DELETE FROM public.u", "INSERT INTO public.u VALUES (2)", "SELECT * FROM public.u", "SELECT * FROM public.v"]:
            assert last_answer(db, sql) == "refused", (sql, db is judge)
    compare("SELECT * FROM u, v")


def scales() -> None:
    for db in [proxy, judge]:
        db.execute("CREATE TABLE doses (factor NUMERIC); CREATE VIEW v AS SELECT factor FROM doses")
    for number, values in enumerate(["(1.5), (2.5)", "(0.15), (0.25)", "(3)"]):
        for db in [proxy, judge]:
            db.execute(f"INSERT INTO doses VALUES {values}; CREATE VIEW w{number} AS SELECT * FROM v")
        compare("SELECT SUM(factor) FROM w0")


def instants() -> None:
    taken = ["'2020-02-03 00:00:00+00'", "'2020-02-03'", "DATE '2020-02-03'", "NULL"]
    for kind in ["(timestamptz)", "(timestamp(3) with time zone)"]:
        for value in taken + ["'2020-02-02 22:00:00-05'", "('2020-02-02 22:00:00-05')", "$$2020-02-02 22:00:00-05$$"]:
            script = f"DEALLOCATE ALL; PREPARE p{kind} AS SELECT COUNT(*) FROM t WHERE date >= $1; EXECUTE p({value})"
            ours, theirs = (last_answer(db, script) for db in [proxy, judge])
            assert ours == theirs or ours == "refused" and value not in taken, (script, ours, theirs)


def dates() -> None:
    for today in ["CURRENT_DATE", "(CURRENT_DATE)", "CURRENT_DATE::date", "CAST((CURRENT_DATE::timestamp without time zone) AS date)", "(SELECT CURRENT_DATE)"]:
        compare(f"SELECT id FROM (SELECT id, {today} FROM t ORDER BY date, id LIMIT 1) s")
        compare(f"SELECT COUNT(*) FROM t NATURAL JOIN (SELECT id, {today} FROM t) s")
        assert proxy.execute(f"SELECT {today};").description[0].name == "current_date"


def drivers() -> None:
    url = "postgresql://ada:{}@127.0.0.1:{}/t".format(quote(os.environ["PGPASSWORD"]), os.environ["PGPORT"])
    earlier = "SET snapshot = 1; SELECT COUNT(*) FROM t"

    async def by_asyncpg() -> None:
        db, row = await asyncpg.connect(url), (7, datetime.date(2020, 1, 1), "a")
        await db.execute("CREATE TABLE codes (n INT, day DATE, code TEXT)")
        await db.executemany("INSERT INTO codes VALUES ($1, $2, $3)", [row])
        assert tuple(await db.fetchrow("SELECT * FROM codes")) == row
        await db.execute("INSERT INTO codes (code, n) SELECT 'b', $1 WHERE 1 < $2", 4, 2)
        assert await db.fetchval("SELECT SUM(n) FROM codes") == 11
        assert await db.fetchval(earlier + " WHERE id > $1", 0) == 3

    asyncio.run(by_asyncpg())
    assert proxy.execute(earlier).fetchall() == [(3,)]
    assert polars.read_database_uri(earlier, url, engine="adbc").item() == 3


def racing() -> None:
    other = psycopg.connect(autocommit=True)
    proxy.execute("CREATE TABLE lists (list INT, id BIGINT)")
    for lead_ms in range(20):
        proxy.execute("TRUNCATE lists; INSERT INTO lists SELECT 1, id FROM t")
        other.pgconn.send_query(b"DELETE FROM lists WHERE list = 1")
        time.sleep(lead_ms / 1000)
        inserted = last_answer(proxy, "INSERT INTO lists VALUES (2, 77)")
        while other.pgconn.get_result():
            pass
        assert last_answer(proxy, "SELECT id FROM lists WHERE list = 2") == [(77,)] * (inserted != "refused")


def unclosed() -> None:
    tests = " OR ".join(f"id={n}" for n in range(80_000))
    assert b"parentheses" in proxy.pgconn.exec_(f"COPY (SELECT 1 FROM t WHERE ({tests}) TO STDOUT".encode()).error_message
    compare("SELECT COUNT(*) FROM t")


globals()[sys.argv[2]]()
