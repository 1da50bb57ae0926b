"""The same statements against the proxy, which the PG* variables name, and against PostgreSQL.

    sessions.py POSTGRESQL CHECK
"""

import sys
from datetime import date
from decimal import Decimal

import psycopg
from psycopg.types.numeric import Float4, Int4

proxy = psycopg.connect(autocommit=True)
judge = psycopg.connect(sys.argv[1], port=5432, autocommit=True)


def compare(sql, *values, has_names=True):
    ours, theirs = (db.execute(sql, values) for db in [proxy, judge])
    assert ours.fetchall() == theirs.fetchall(), (sql, values)
    names = lambda cursor: [column.name for column in cursor.description]
    assert not has_names or names(ours) == names(theirs), (sql, names(ours))


def answer(db, sql, values=None):
    """The rows as text, or None for an error. The parameters are $1 and so on, and have no types."""
    result = db.pgconn.exec_params(sql.encode(), values and [value and value.encode() for value in values])
    rows = [[result.get_value(row, at) for at in range(result.nfields)] for row in range(result.ntuples)]
    return None if result.error_message else rows


def assert_same(sql, *values, may_refuse=False):
    ours, theirs = (answer(db, sql, values) for db in [proxy, judge])
    assert ours == theirs or may_refuse and ours is None, (sql, values, ours, theirs, proxy.pgconn.error_message)


def names():
    day = date(2020, 1, 1)
    compare("SELECT %s, id FROM t ORDER BY date", day)
    compare("SELECT DISTINCT ON (date) ((%s)), id IS DISTINCT FROM 1, %s FROM t ORDER BY date", day, day)
    compare("SELECT id, (SELECT %s), %s AS x, %s y, %s::text, GREATEST(id, %s, 2) FROM t ORDER BY date, %s, id", day, 1, 2, 3, 4, 5)
    compare("SELECT x.limit, %s, id FROM (SELECT *, 1 AS limit FROM t) x ORDER BY date", day)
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

    views = "SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1"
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


def untyped():
    for sql, value in [
        ("SELECT 1.5 * $1, $1 / 2 > 2", "5"),
        ("SELECT 1.5 * $1, COALESCE($1, 5) / 2 > 2", None),
        ("SELECT SUM(id * $1), $1 / 2 > 2 FROM t WHERE 1.5 * $1 > 0", "5"),
        ("SELECT id + $1, 'x' || $1 FROM t ORDER BY 1", "007"),
        ("SELECT $1::int, $1::text", "007"),
        ("SELECT id FROM t WHERE id < $1 AND $1 < '10' ORDER BY 1", "5"),
        ("SELECT id FROM t WHERE date <= $1 AND date + interval '1 hour' <= $1 ORDER BY 1", "2020-02-03 10:00"),
        ("SELECT id * 1.5 * $1, $1 / 2 > 2 FROM t GROUP BY id * 1.5 * $1 ORDER BY 1", "5"),
        ("SELECT 'a'::bpchar = $1, 'a'::text = $1", "a "),
    ]:
        assert answer(judge, sql, [value]) is not None, sql
        assert_same(sql, value, may_refuse=True)
    for sql, value in [
        ("SELECT id FROM t WHERE id = $1 OR id * 0.5 > $1 OR $1 > id ORDER BY 1 LIMIT $1", "2"),
        ("SELECT id FROM t WHERE ($1::int IS NULL OR id = $1) ORDER BY 1", None),
        ("SELECT id FROM t WHERE date BETWEEN $1 AND '2021-01-01' OR date + interval '1 hour' < $1 ORDER BY 1", "2020-12-03"),
        ("SELECT id / $1 * $1, id + $1 FROM t ORDER BY 1, 2", "2"),
        ("SELECT $1::int / 2, 1.5 * $1::int", "5"),
        ("SELECT id + $1 FROM t GROUP BY id + $1 ORDER BY 1", "1"),
        ("SELECT $1 || id, UPPER($1) FROM t ORDER BY 1", "e11"),
    ]:
        assert answer(judge, sql, [value]) is not None, sql
        assert_same(sql, value)


def untyped_operands():
    rows = "SELECT id FROM t WHERE {} ORDER BY 1".format
    for condition in ["$1 < ('10')", "('10') > $1", "$1 < E'10'", "$1 < $$10$$", "$1 IN ('02')", "$1 IS DISTINCT FROM '02'", "'10' BETWEEN '1' AND $1"]:
        assert_same(rows(f"id <= $1 AND {condition}"), "2", may_refuse=True)
    for condition in ["id <= $2 AND $1 BETWEEN 0 AND $2", "$1 BETWEEN id AND $2", "$1 NOT BETWEEN id AND ($2)"]:
        assert_same(rows(condition), "2", "10", may_refuse=True)


def zoned_date():
    assert_same("SELECT id FROM t WHERE date = DATE($1)", "2020-02-02 23:00:00-08", may_refuse=True)
    assert_same("SELECT id FROM t WHERE date = DATE($1)", "2020-02-03 23:00:00")


def repeated():
    for sql, *values in [
        ("SELECT id / $1, COUNT(*) FROM t GROUP BY id / $1 ORDER BY id / $1", "2"),
        ("SELECT id FROM t WHERE id IN ($1, $2) OR id::int + 1 IN ($1, $2) ORDER BY 1", "3", "7"),
        ("SELECT id FROM t WHERE date + interval '1 hour' >= $1 AND date < $1::date + 1", "2020-02-03"),
        ("SELECT id FROM t WHERE $1 BETWEEN date AND COALESCE(date + 30, '9999-12-31') OR date > $1 ORDER BY 1", "2020-12-04"),
    ]:
        assert answer(judge, sql, values) is not None, sql
        assert_same(sql, *values)


def first_place():
    for sql, *values in [
        ("SELECT id FROM t WHERE $1 BETWEEN date AND $2 ORDER BY 1", "2020-12-4", "2020-12-10"),
        ("SELECT id FROM t WHERE $1 NOT BETWEEN id AND ($2) ORDER BY 1", "2", "10"),
        ("SELECT FLOOR(id / $1) * $1, COUNT(*) FROM t GROUP BY FLOOR(id / $1) * $1 ORDER BY FLOOR(id / $1) * $1", "2"),
        ("SELECT id / $1 > 0 FROM t WHERE 1.5 * $1 > id ORDER BY id", "2"),
        ("SELECT id / $1 > 0 FROM (SELECT * FROM t WHERE 1.5 * $1 > id) x ORDER BY id", "2.5"),
        ("SELECT SUM(id * 1.5 * $1) OVER (ORDER BY 1.5 * $1), id / $1 > 0 FROM t ORDER BY id", "2"),
        ("SELECT RANK() OVER (ORDER BY id / $1), 1.5 * $1 FROM t ORDER BY id", "2"),
        ("SELECT id FROM t WHERE id / $1 IN (SELECT 0.25 * $1) ORDER BY 1", "2"),
        ("SELECT id / $1 > 0 FROM t WHERE id <= $2 AND $2 / $1 > 1 ORDER BY id", "2", "3"),
        ("SELECT COALESCE(id, $1, 1.5) > 0, id / $1 > 0 FROM t ORDER BY id", "2"),
        ("SELECT $1 * INTERVAL '1 day' > INTERVAL '1 day', id / $1 > 0 FROM t ORDER BY id", "2"),
        ("SELECT $1::numeric(3, 1), CAST($1 AS int), id / $1 > 0 FROM t ORDER BY id", "2.25"),
        ("SELECT date <= $1, date + INTERVAL '1 hour' <= $1 FROM t ORDER BY id", "2020-02-03 10:00"),
        ("SELECT attname FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > $1 AND $1 < '02'", "1"),
    ]:
        assert answer(judge, sql, values) is not None, sql
        assert_same(sql, *values)
    for db in [proxy, judge]:
        db.pgconn.prepare(b"", b"SELECT id FROM t WHERE 'a'::bpchar = $1", [1043])
        assert db.pgconn.describe_prepared(b"").nfields == 1, db.pgconn.error_message


def unclear_places():
    for value in [
        "id IN ($1, id * 1.5)",
        "id / $1 IN ((SELECT 0.25 * $1))",
        "id / $1 IN (VALUES (0.25 * $1))",
        "id / $1 IN ((SELECT 0.25 * $1) UNION (SELECT 9))",
        "id / $1 = 3 IS DISTINCT FROM id IN (SELECT 1.5 * $1)",
        "POSITION((id / $1)::text IN (1.5 * $1)::text) > 9",
    ]:
        sql = f"SELECT {value}, id / $1 > 0 FROM t ORDER BY id"
        assert answer(judge, sql, ["2"]) is not None, sql
        assert_same(sql, "2", may_refuse=True)
    for value in ["id IN ($1, 2.5)", "id IN (id / $1, 2)", "id > $1 AND id = ANY (SELECT 1.5 * $1)"]:
        assert_same(f"SELECT {value}, id / $1 > 0 FROM t ORDER BY id", "2")
    assert_same("SELECT ABS($1)::int, id / $1 > 0 FROM t ORDER BY id", "2", may_refuse=True)
    assert_same("SELECT $1 || 'a', id = $1 FROM t", "1")
    midnight = "DATE_TRUNC('day', date)"
    assert_same(f"SELECT {midnight} <= $1, {midnight} = $1 FROM t ORDER BY id", "2020-02-03 00:00+02", may_refuse=True)
    window = "PARTITION BY id / $1 ORDER BY range, 1.5 * $1, id"
    assert_same(f"SELECT RANK() OVER ({window}) FROM (SELECT id, 1 AS range FROM t) x ORDER BY id", "8")


def time_in_columns():
    days = "(VALUES (DATE '2020-02-03', TIMESTAMP '2020-01-01 10:00')) x (day, at)"
    assert_same(f"SELECT '2020-02-03 11:00' IN (day, at) FROM {days}", may_refuse=True)


def skipped_hours():
    day = "DATE '2018-11-04'"
    assert_same("SET TIME ZONE 'America/Sao_Paulo'")
    for sql in [
        f"SELECT EXTRACT(YEAR FROM AGE(DATE '2019-11-04', {day}))",
        f"SELECT DATE_TRUNC('day', {day})::timestamp",
        "SELECT COUNT(*) FROM generate_series(DATE '2018-11-01', DATE '2018-11-10', INTERVAL '1 day')",
    ]:
        assert_same(sql, may_refuse=True)
    assert_same(f"SELECT EXTRACT(YEAR FROM AGE(DATE '2019-11-04', DATE_TRUNC('day', {day}::timestamp)))")
    assert_same("SET TIME ZONE 'Pacific/Apia'")
    assert_same("SELECT TO_CHAR(DATE '2011-12-30', 'YYYY-MM-DD')", may_refuse=True)
    assert_same("SELECT DATE($1)", "2011-12-30", may_refuse=True)
    assert_same("SELECT DATE($1::timestamp)", "2011-12-30")

    skipped, zoned = "TIMESTAMP '2020-03-08 02:30'", f"DATE_TRUNC('day', {day})"
    assert_same("SET TIME ZONE 'America/New_York'")
    for rows in [
        f"SELECT COALESCE({skipped}, {zoned})",
        f"SELECT GREATEST({skipped}, {zoned})",
        f"SELECT NULLIF('2020-03-08 02:30', {zoned})",
        f"SELECT CASE WHEN id > 0 THEN {skipped} ELSE {zoned} END FROM t",
        f"SELECT LAG({zoned}, 1, {skipped}) OVER (ORDER BY id) FROM t",
        f"SELECT {skipped} UNION ALL SELECT {zoned}",
        f"VALUES ({skipped}), ({zoned})",
        f"SELECT at FROM (SELECT {skipped} AS at) a LEFT JOIN (SELECT {zoned} AS at) b USING (at)",
        f"SELECT UNNEST(ARRAY[{skipped}, {zoned}])",
        f"SELECT date FROM t WHERE TIMESTAMP '2020-03-08 03:30' = ANY (ARRAY[{skipped}, {zoned}])",
    ]:
        assert_same(f"SELECT MAX(at)::timestamp FROM ({rows}) x (at)", may_refuse=True)
    assert_same(f"SELECT COALESCE({zoned}, {day})::date, EXTRACT(YEAR FROM AGE(date, {day})) FROM t ORDER BY id")


def reach():
    """The table's dates have no CHECK, so they may be any. Berlin last skipped a midnight in 1893."""
    month, recent = "DATE_TRUNC('month', date)", "(VALUES (DATE '1900-04-01'), (DATE '2020-03-29')) x (date)"
    for zone in ["Europe/Berlin", "europe/london", "Europe/Rome", "America/Sao_Paulo", "Asia/Beirut", "GMT-01:00"]:
        assert_same(f"SET TIME ZONE '{zone}'")
        assert_same("SELECT TO_CHAR(date, 'YYYY-MM-DD'), TO_CHAR(id, '000'), DATE($1) FROM t ORDER BY id", "2020-03-28")
        assert_same(f"SELECT {month}::date, COUNT(*) FROM t WHERE {month} < date GROUP BY {month} ORDER BY 1")
        shown = answer(proxy, f"SELECT {month} FROM t ORDER BY id")
        assert shown and shown == answer(judge, f"SELECT {month}::timestamp FROM t ORDER BY id"), (zone, shown)
    for zone in ["Europe/Berlin", "Europe/London"]:
        assert_same(f"SET TIME ZONE '{zone}'")
        assert_same(f"SELECT EXTRACT(YEAR FROM AGE(date + 30, date)), {month} + INTERVAL '1 month' > date FROM {recent}")
        assert_same("SELECT MAX(day)::timestamp FROM generate_series(DATE '2020-03-01', '2020-04-01', INTERVAL '1 day') day")

    day, skipped = "DATE_TRUNC('day', date)", "(VALUES (DATE '1893-04-01')) x (date)"
    assert_same("SET TIME ZONE 'Europe/Berlin'")
    for sql in [
        f"SELECT {day} FROM {skipped}",
        f"SELECT {day} + INTERVAL '1 day' = date + 1 FROM {skipped}",
        f"SELECT {day}::timestamp = date FROM {skipped}",
        f"SELECT {day} < '1893-04-01 00:03', {day} = '1893-04-01 00:06:32' FROM {skipped}",
        f"SELECT EXTRACT(MINUTE FROM {day}) FROM {skipped}",
        f"SELECT DATE_TRUNC('hour', date)::date FROM {skipped}",
        "SELECT DATE_TRUNC('day', DATE '1916-05-01') > TIMESTAMP '1916-04-30 23:30'",
        f"SELECT EXTRACT(YEAR FROM AGE(date, '1893-04-01')) FROM {recent}",
        f"SELECT EXTRACT(YEAR FROM AGE(date, date - 2556)) FROM {recent}",
        f"SELECT {day} - INTERVAL '7 years' + INTERVAL '7 years' = date FROM {recent}",
    ]:
        assert answer(judge, sql) is not None and answer(proxy, sql) is None, sql


def zoned_frame():
    assert_same("SET TIME ZONE 'America/New_York'")
    days = "(VALUES (DATE '2020-11-01'), (DATE '2020-11-02')) x (day)"
    count = f"SELECT COUNT(*) OVER (ORDER BY DATE_TRUNC('day', day) RANGE '{{}}' PRECEDING) FROM {days} ORDER BY day".format
    assert_same(count("24 hours"), may_refuse=True)
    assert_same(count("1 day"))


def zoned_parameter():
    assert_same("SET TIME ZONE 'America/New_York'")
    for first in ["DATE($1)", "EXTRACT(YEAR FROM AGE(date, $1))"]:
        sql = f"SELECT {first}, ($1 + INTERVAL '24 hours')::date FROM t ORDER BY id"
        assert answer(judge, sql, ["2020-11-01"]) is not None, sql
        assert_same(sql, "2020-11-01", may_refuse=True)


def inconsistent():
    rows = "SELECT {} FROM (SELECT id, id * 1.5 AS x FROM t) t ORDER BY id".format
    for value in [
        "$1 < x + id * $1", "$1 = (SELECT x + $1::int)", "$1 IS DISTINCT FROM x - id * $1", "$1 IN (id * $1, 2.5)", "$1 + $1",
        "COALESCE($1, $1, id * $1, x)", "CASE WHEN id > 1 THEN $1 WHEN id > 2 THEN id * $1 ELSE x END", "POWER($1, id + $1)",
        "$1 BETWEEN $1 AND x", "$1 IN (id, x)", "$1 NOT IN (id, 1.5)", "$1 IS NULL", "$1 IS NULL OR $1::int > 0", "CONCAT('a', $1)",
    ]:
        assert answer(judge, rows(value), ["2"]) is None, value
        assert_same(rows(value), "2")
    for sql in ["SELECT $2 + 1", "SELECT $1 / $2, $1 + id, $2 + id FROM t", "SELECT $1 FROM t WHERE $1::int > $2"]:
        assert answer(judge, sql, ["1", "2"]) is None, sql
        assert_same(sql, "1", "2")
    assert_same("SELECT $1, $1::text FROM t WHERE $1 < '3'", "2")
    for value in [
        "$1 < id * $1", "$1 < x * $1 + id * $1", "$1 + id > x * $1", "$1 < id AND x > $1", "COALESCE($1, $1, id * $1)", "$1 IN (id, id + 1)",
        "$1 IN (1, 2, x)", "$1 BETWEEN id AND x * $1", "id = $1 OR $1 IS NULL", "id + $1 IS NULL", "CONCAT('a', $1::int, $1)",
    ]:
        assert answer(judge, rows(value), ["2"]) is not None, value
        assert_same(rows(value), "2")


def ill_typed():
    column = "FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 2"
    values = [
        "min(attnotnull)", "min(attnum, 1)", "sum(attrelid)", "attrelid + 1", "-'1'", "attnum || attnum", "trim(attnum)",
        "substr(attnum, 1, 1)", 'attnum COLLATE "C"', "count(*) FILTER (WHERE attnum)", "lower(DISTINCT attname)", "as_text(1)",
        "attnotnull::int8", "attnum::bool", "attrelid::int2", "attrelid::regclass::regtype", "COALESCE(attidentity, attname)",
        "attrelid = 5000000000", "obj_description(attname)", "pg_get_expr(1, 1)", "other.lower(attname)", "count()",
        "attname, count(*)", "rowid IS NULL", '"ATTNUM"', "(SELECT 1 FROM tables LIMIT 1)", "(SELECT 1 FROM pg_am, pg_am)",
        "(SELECT 1 FROM pg_am a JOIN pg_am b ON 1)",
    ]
    clauses = ["GROUP BY attname", "GROUP BY attnum HAVING attname = 'a'", "GROUP BY 1 ORDER BY attname", "LIMIT -1", "ORDER BY 'a'"]
    for sql in [
        *(f"SELECT {value} {column}" for value in values),
        *(f"SELECT attnum {column} {clause}" for clause in clauses),
        f"SELECT DISTINCT attnum {column} ORDER BY attname",
    ]:
        assert answer(judge, sql) is None, sql
        assert_same(sql)
    for sql in [
        f"SELECT lower(attname) AS name, MAX(attnum) {column} GROUP BY name HAVING COUNT(*) > 0 ORDER BY lower(attname) LIMIT '1'",
        f"SELECT attnotnull::int, atttypmod::bool, atttypid::int8 + 1, COALESCE(atttypid, 0), attname || attnum {column}",
        "SELECT c.relname, COUNT(*) FILTER (WHERE attnum > 0) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND relname = 't' GROUP BY c.oid",
    ]:
        assert answer(judge, sql) is not None, sql
        assert_same(sql)


def assert_rejected(*statements):
    for sql in statements:
        assert answer(judge, sql) is None, sql
        assert_same(sql)


def empty_catalogs():
    index = "FROM pg_index WHERE indrelid = 't'::regclass"
    values = [
        "nothing", "conname", "nothing(1)", "indrelid + 1", "indkey + 1", "indrelid[1]", "indkey[true]", "indkey || 'a'",
        "true = ANY (indkey)", "unnest(indrelid)", "(indkey).x", "indpred::int", "pg_get_expr(indkey, 0)", "ARRAY(SELECT 1, 2)",
        "indnatts == 1", "indrelid = 5000000000", "2147483647 + 1", "'nothing'::regclass", "indrelid = ANY (ARRAY['1'])",
        "indrelid IN (SELECT NULL)", "form_array(1)", "_pg_expandarray(indkey)", "DISTINCT json_build_object()",
    ]
    clauses = ["AND unnest(indkey) = 1", "AND indnatts", "ORDER BY 2", "GROUP BY indkey", "UNION SELECT conname FROM pg_constraint"]
    assert_rejected(*(f"SELECT {value} {index}" for value in values), *(f"SELECT indrelid {index} {clause}" for clause in clauses))
    compare(f"SELECT * {index}")
    compare(f"SELECT indkey[0], unnest(indclass), 1 = ANY (indkey) AS found, (information_schema._pg_expandarray(indkey)).n {index}")
    assert [column.type_code for column in proxy.execute(f"SELECT indisunique, indnatts {index}").description] == [16, 20]


def hidden_totals():
    for sql in [
        "SELECT (SELECT count(oid) FROM pg_attribute LIMIT 1) FROM pg_enum",
        "SELECT (SELECT max((SELECT e.oid FROM pg_namespace n WHERE n.oid = 11)) FROM pg_namespace n WHERE oid = 11) FROM pg_enum e",
        "SELECT row_number() OVER w FROM pg_enum WINDOW w AS (ORDER BY count(*))",
    ]:
        assert len(answer(judge, sql)) == 1, sql
        assert_same(sql, may_refuse=True)


def outer_oid():
    assert_same("SELECT (SELECT count(*) FROM pg_attribute WHERE attrelid = oid AND attnum > 0) FROM pg_class WHERE relname = 't'")
    assert_rejected(*(f"SELECT oid FROM {name}" for name in ["pg_attribute", "pg_tables", "pg_index", "information_schema.columns"]))


def catalog_scopes():
    assert_rejected(
        "SELECT attname FROM pg_class c JOIN pg_attribute ON attrelid = c.oid GROUP BY c.oid",
        "SELECT b.attname FROM pg_attribute a, pg_attribute b GROUP BY a.attrelid, a.attnum",
        "SELECT attname FROM (SELECT attname, attrelid AS oid FROM pg_attribute) x GROUP BY oid",
        "SELECT relname AS name FROM pg_class WHERE name IS NULL",
        "SELECT relname AS name FROM pg_class ORDER BY name IS NULL",
        "SELECT 1 FROM pg_class a, pg_type b JOIN pg_namespace c ON a.oid = c.oid",
        "SELECT 1 FROM (SELECT 1 AS n) a, pg_type b JOIN pg_namespace c ON n = 1",
        "SELECT n AS m FROM (SELECT 1 AS n FROM pg_class) a WHERE m IS NULL",
    )
    inner = "SELECT attrelid AS oid FROM pg_attribute WHERE oid = 11 AND attrelid = 't'::regclass AND attnum = 1"
    assert_same(f"SELECT EXISTS ({inner}) FROM pg_namespace WHERE nspname = 'pg_catalog'", may_refuse=True)


def deep_scopes():
    columns = "FROM pg_attribute a WHERE attrelid = 't'::regclass AND attnum > 0"
    for sql in [
        *(f"SELECT (SELECT {name}::text FROM pg_type WHERE oid = 20) FROM (SELECT 77 AS {name}) y" for name in ["rowid", "typlen"]),
        "SELECT (SELECT sql_name FROM pg_type WHERE oid = 20) FROM (SELECT 'a'::text AS sql_name) y",
        f"SELECT (SELECT attnum AS x {columns} AND (SELECT x) = 2 ORDER BY attnum LIMIT 1) FROM (SELECT 2 AS x) y",
        f"SELECT EXISTS (SELECT attnum + x AS x {columns} AND x = 2) FROM (SELECT 2 AS x) y",
        f"SELECT (SELECT attnum AS x {columns} GROUP BY attnum HAVING max(x + attnum) = 3) FROM (SELECT 2 AS x) y",
        f'SELECT length(attname)::text AS attname {columns} ORDER BY attname COLLATE "C"',
        """SELECT (SELECT count(*) FROM pg_namespace a JOIN pg_type b ON (SELECT relname) = 't' AND b.oid = 20
           JOIN pg_class c ON c.relname = 't' WHERE a.oid = 11) FROM (SELECT 'u'::text AS relname) y""",
        "SELECT (SELECT y.typlen FROM pg_type y WHERE oid = 20) FROM (SELECT 77 AS typlen) y",
        f"SELECT (SELECT attname), count(*) {columns}",
        f"SELECT count(*) {columns} GROUP BY attrelid HAVING EXISTS (SELECT 1 WHERE a.attnum = 1)",
    ]:
        assert_same(sql, may_refuse=True)
    assert_same(f"SELECT k FROM (SELECT 1 AS z) w, (SELECT attnum AS k {columns}) x JOIN (SELECT 1 AS j) y ON k = j")
    assert_same(f"WITH x AS (SELECT attnum AS k {columns}) SELECT -k AS k FROM (SELECT * FROM x) y WHERE k = 2")

    assert_same(f"SELECT attrelid::regclass, (SELECT relname FROM pg_class WHERE oid = attrelid) {columns} GROUP BY attrelid")


def absent_columns():
    assert_rejected("SELECT typlen FROM pg_type, (SELECT 77 AS typlen) y", "SELECT oid FROM pg_class, pg_attrdef")
    assert_same("SELECT typname FROM pg_type NATURAL JOIN (SELECT 77 AS typlen) y", may_refuse=True)


def totals_of_windows():
    total = "FROM pg_enum WINDOW w AS (ORDER BY count(*))"
    nested = "SELECT max((SELECT e.oid FROM pg_namespace n WHERE n.oid = 11)) FROM pg_namespace n WHERE oid = 11"
    for sql in [
        f"SELECT 1 {total}",
        f"SELECT x FROM (SELECT row_number() OVER w AS x {total}) y WHERE format('%s%s', x, x) = '11'",
        f"SELECT 1 FROM (SELECT ({nested}) AS x FROM pg_enum e) y, generate_series(1, 2) g WHERE g = 1",
    ]:
        assert len(answer(judge, sql)) == 1, sql
        assert_same(sql, may_refuse=True)


def fixed_numbers():
    assert_same("SELECT oid, typarray, typcollation FROM pg_type WHERE oid IN (16, 20, 21, 23, 25, 701, 1042, 1043, 1082, 1114, 1700) ORDER BY 1")
    assert_same("SELECT relam, amname FROM pg_class LEFT JOIN pg_am a ON a.oid = relam WHERE relname = 't'")
    for db in [proxy, judge]:
        db.execute("CREATE VIEW v AS SELECT id, id::text AS name FROM t")
    collations = "pg_attribute LEFT JOIN pg_collation c ON c.oid = attcollation"
    assert_same(f"SELECT attcollation, collname FROM {collations} WHERE attrelid = 'v'::regclass ORDER BY attnum")


def catalog_comparisons():
    columns, long = "FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0", "v" * 63
    assert_same(f"CREATE VIEW {long} AS SELECT 1")
    for sql in [
        f"SELECT attrelid > atttypmod {columns}",
        f"SELECT COALESCE(atttypmod, attrelid) {columns}",
        "SELECT COUNT(*) FROM pg_class WHERE relname = 't' AND relkind = 'regular'",
        f"SELECT COUNT(*) FROM pg_class WHERE relname = '{long}x'",
        f"SELECT length('{long}x'::name), current_schema()",
        f'SELECT attnum AS "ATTNAME" {columns} ORDER BY attname',
    ]:
        assert answer(judge, sql) is not None, sql
        assert_same(sql, may_refuse=True)


def empty_totals():
    for sql in [
        "SELECT 1 FROM pg_enum HAVING true",
        "SELECT 1 FROM pg_enum ORDER BY count(*)",
        "SELECT 1 FROM pg_enum GROUP BY ()",
        "SELECT enumlabel FROM pg_enum GROUP BY ROLLUP (enumlabel)",
        "SELECT every(true) FROM pg_enum",
        "SELECT (SELECT 1) + count(*) FROM pg_enum",
    ]:
        assert len(answer(judge, sql)) == 1, sql
        assert_same(sql, may_refuse=True)


def outer_totals():
    for value in ["count(e.enumlabel)", "count(enumlabel)", "count(enumlabel) FROM pg_namespace WHERE oid = 11"]:
        sql = f"SELECT (SELECT {value}) FROM pg_enum e"
        assert len(answer(judge, sql)) == 1, sql
        assert_same(sql, may_refuse=True)
    for value in ["count(*)", "array_agg(attname)", "string_agg(a.attname, ',' ORDER BY k.n)"]:
        keys = "unnest(indkey) WITH ORDINALITY k (id, n) JOIN pg_attribute a ON attnum = id"
        assert_same(f"SELECT (SELECT {value} FROM {keys}) FROM pg_index WHERE indrelid = 't'::regclass")


def capitals():
    columns = "FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0"
    for sql in [
        f'SELECT attisdropped AS "ATTNUM", count(*) {columns} GROUP BY "ATTNUM"',
        f'SELECT attnum AS "ATTNAME" {columns} ORDER BY attname',
        f'SELECT attname AS "ATTNAME", ATTNUM AS Number, 1 AS "\x01A\x01b" {columns} ORDER BY "ATTNAME"',
        f'SELECT "A", a, * FROM (SELECT attname AS "A", attnum AS a {columns}) "X" ORDER BY "X".a',
        'SELECT indrelid AS Owner, indkey AS "Key" FROM pg_index WHERE false',
    ]:
        compare(sql)


def everyday():
    columns = "FROM pg_attribute a WHERE attrelid = 't'::regclass AND attnum > 0"
    for sql in [
        f"SELECT lower(a.attname), count(*) {columns} GROUP BY lower(attname) ORDER BY 1",
        f"SELECT attname, count(*) {columns} GROUP BY attrelid, attnum ORDER BY 1",
        f"SELECT attidentity, atttypid {columns} UNION SELECT 'a', 0 ORDER BY 2",
        'SELECT pg_get_expr("d"."adbin", d.adrelid), PG_GET_EXPR(D.ADBIN, D.ADRELID) FROM pg_attrdef d',
        "SET TIME ZONE 'Europe/Berlin'",
    ]:
        assert answer(judge, sql) is not None, sql
        assert_same(sql)
    assert_same("SELECT id AS age FROM (SELECT id, date::timestamp AS at FROM t) t WHERE at >= $1 AND at <= $1", "2020-02-03")


def floats():
    for value in ["0.0001", "0.00001234", "-1e-20", "999999999999999", "1e15", "-1234567890123456789", "0", "NULL"]:
        assert_same(f"SELECT id * {value}::float8 FROM t ORDER BY id")
    assert answer(proxy, "SET extra_float_digits = 3") is not None
    assert answer(proxy, "SET extra_float_digits = 0") is None


def zones():
    month = "DATE_TRUNC('month', date + 30)"
    days = f"SELECT EXTRACT(DAY FROM DATE_TRUNC('month', date + 60) - {month}) FROM t ORDER BY id"
    assert_same(f"CREATE VIEW days AS {days}")
    for setting in ["TIME ZONE 'America/New_York'", "timezone = 'Europe/Berlin'", "TIME ZONE -5"]:
        assert_same(f"SET {setting}")
        for sql in [
            days,
            "SELECT * FROM days",
            f"SELECT EXTRACT(EPOCH FROM {month}) FROM t ORDER BY id",
            f"SELECT ({month} + INTERVAL '743 hours')::date FROM t ORDER BY id",
            f"SELECT (INTERVAL '743 hours' + {month})::date FROM t ORDER BY id",
            "SELECT DATE_PART('epoch', day) FROM generate_series(DATE '2020-01-01', DATE '2020-01-02', INTERVAL '1 day') day",
        ]:
            assert_same(sql, may_refuse=True)
        # The simple protocol describes nothing first.
        assert proxy.pgconn.exec_(days.encode()).error_message
        ends = f"SELECT ({month} + INTERVAL '1 month' - INTERVAL '1 day')::date, date - DATE '2020-01-01' FROM t ORDER BY id"
        assert_same(ends)
        assert_same(days.replace("0)", "0 + INTERVAL '0 days')"))
    for setting in ["SET TIME ZONE 'UTC'", "RESET TIME ZONE", "SET TIME ZONE LOCAL"]:
        assert_same(setting)
        assert_same(days)


def catalog_limits():
    columns = "FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0 ORDER BY attnum"
    for value in [
        "attnum * 100000 * 100000", "attnum * 100000::bigint * 100000", "200::int2 * 200::int2", "attnum + '70000'", "70000::int2",
        "9223372036854775807 + attnum > 0", "abs(-2147483647 - 1)", "3000000000::int", "atttypmod - 40000", "E'a\\nb' ~ 'a.b'",
        "pg_table_is_visible(NULL)", "pg_get_userbyid(NULL)", "format_type(0, NULL)", "format_type(1700, 393222)",
    ]:
        assert_same(f"SELECT {value} {columns}")
    for value in [
        "atttypmod::oid", "atttypmod::regclass", "9007199254740993::float8", "attnotnull::name", "pg_table_is_visible(1)",
        "format_type(200, NULL)", "format_type(1700, 329731)", "format_type(1114, 4)", "false = attnum BETWEEN 2 AND 3",
    ]:
        assert_same(f"SELECT {value} {columns}", may_refuse=True)
    for condition in ["attnotnull = 'x'", "attnum = '70000'"]:
        assert_same(f"SELECT 1 FROM pg_attribute WHERE attrelid = 0 AND {condition}")
    assert_same(f"SELECT n * n FROM (SELECT 200::int2 AS n {columns}) x")
    assert_same("CREATE VIEW columns AS SELECT 1 AS one")
    assert_same("SELECT COUNT(*) FROM columns WHERE EXISTS (SELECT 1 FROM pg_class)", may_refuse=True)


def binary():
    # To PostgreSQL, these are the bytes of 825373492.
    for db in [proxy, judge]:
        assert db.pgconn.exec_params(b"SELECT $1 + 0", [b"1234"], [0], [1]).get_value(0, 0) == b"825373492"


def spellings():
    for digits in ["1" * 37 + ".1", "-" + "9" * 8 + "." + "9" * 30, "0E-10", "1E+30", "-1.5E-7", "10000"]:
        compare("SELECT %b, %t", Decimal(digits), Decimal(digits))
    for sql in ["'1e-5'::float8 = 0.00001::float8", "'1.50e1'::numeric", "2.5 * ' -1E+2 '", "'12e-3'::numeric", "'1 e5'::numeric"]:
        assert_same(f"SELECT {sql}")
    for day in ["2020-02-03 +01", "2020-02-03 -03:30", "2020-02-03 23:00:00-08", "2020-02-03 +x"]:
        assert_same("SELECT id FROM t WHERE date = $1", day)
    assert_same("SELECT $1::timestamp", "2020-02-03 01:00:00.5+05:30")
    assert_same("SELECT id FROM t WHERE DATE_TRUNC('day', date) = $1", "2020-02-03 01:00:00+01", may_refuse=True)
    for value in [Float4(0.1), float("nan"), 1e300, Decimal("Infinity"), Decimal("1E-40")]:
        for place in ["%t", "%b"]:
            try:
                raise AssertionError(proxy.execute(f"SELECT {place}", [value]).fetchall())
            except psycopg.Error as error:
                assert "not supported" in str(error), error


def catalog_values():
    column, columns = "FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum = 2", "FROM information_schema.columns WHERE table_name = 't'"
    for sql in [
        f"SELECT attrelid::regclass, attrelid::regclass::text, atttypid::regtype, attnotnull::text, attnum::text < '10' {column}",
        f"SELECT attname, 'f' = attnotnull, 'a''''b', 'x\\''y' {column} AND attrelid::regclass::text = 't' AND atttypid = 'date'::regtype",
        f"SELECT EXISTS (SELECT 1 {columns}), current_setting('transaction_isolation')",
        f"SELECT column_name {columns} ORDER BY NULLIF(ordinal_position, 1)",
        f"SELECT column_name {columns} AND column_name LIKE 'd\\ate'",
        "SELECT COUNT(*) FROM pg_attribute WHERE attrelid = 'nothing'::regclass",
        "SELECT COUNT(*) FROM pg_attribute WHERE attrelid = 'elsewhere.t'::regclass",
        "WITH pg_enum AS (SELECT id FROM t) SELECT id FROM pg_enum ORDER BY 1",
        "WITH pg_days AS (SELECT '2020-01-01'::date + 1 AS day) SELECT * FROM pg_days",
    ]:
        assert_same(sql)
    for sql in [f"SELECT attnum::numeric / 3 {column}", f"SELECT '2020-01-01'::date + attnum {column}", f'SELECT "numeric_scale" {columns}']:
        assert_same(sql, may_refuse=True)


def catalog_types():
    columns = "FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0"
    in_order = f"{columns} ORDER BY attnum"
    assert_same('CREATE VIEW "order" AS SELECT 1')
    for sql in [
        f"SELECT attrelid::regclass || '.' || attname || attnum + 1, attlen, attnotnull IS TRUE, COALESCE(attnotnull, false) {in_order}",
        f"SELECT * FROM (SELECT atttypid::regtype AS type, attnum > 1 AS is_late {columns}) x WHERE is_late = 't'",
        f"SELECT atttypid::regtype {columns} UNION ALL SELECT 'bool'::regtype ORDER BY 1",
        f"SELECT attname::character varying {columns} AND attnotnull IN ('t') AND length(attname) = '2'",
        f"SELECT COUNT(*), MAX(atttypid::regtype) {columns} HAVING COUNT(*) > '1'",
        f"SELECT NULLIF(attnum, '1'), CASE WHEN attnum = 1 THEN 't' ELSE false END, pg_table_is_visible(attrelid) {in_order}",
        f"SELECT substr(attname, 0, 2), substring(attname, 2), (SELECT typname FROM pg_type WHERE oid = atttypid) {in_order}",
        f"SELECT (SELECT attnum {columns})",
        "SELECT oid::regclass, to_regtype('int') FROM pg_class WHERE relname = 'order' AND relkind = 'v'::char",
        "WITH pg_enum AS (SELECT relname FROM pg_class WHERE relname = 't') SELECT relname FROM pg_enum",
    ]:
        assert_same(sql)
    for value in ["array_agg(attname)", "substr(attname, -1)", "0.1 + 0.2", "current_date - 1", "format('%I', attname)", 'attname::"char"', "attname ~ '\\bid'"]:
        assert_same(f"SELECT {value} {columns} AND attnum = 1", may_refuse=True)
    assert_same(f"SELECT 1 UNION SELECT 2 INTERSECT SELECT attnum {columns} AND attnum = 2 ORDER BY 1", may_refuse=True)
    compare(f"SELECT attname::text, length(attname) {in_order}")


def catalog_queries():
    assert_same("CREATE VIEW v AS SELECT id, id::text AS name, id > 1 AS is_late, id::float8 AS x, date::timestamp FROM t")
    own = "FROM pg_attribute WHERE attrelid IN ('t'::regclass, 'v'::regclass) AND attnum > 0"
    sides = "(VALUES (1), (2), (NULL)) a (n) {} (SELECT attnum + 1 AS n FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0) b"
    for sql in [
        """SELECT table_name, column_name, data_type, udt_name, is_nullable, character_maximum_length, numeric_precision,
           numeric_precision_radix, numeric_scale, datetime_precision FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2""",
        f"SELECT attname, attlen, attbyval, attalign, attstorage, attcollation {own} ORDER BY 1, 2",
        "SELECT * FROM pg_type WHERE oid IN (16, 1007, 1700) ORDER BY 1",
        f"SELECT attnum, rank() OVER (ORDER BY attnum DESC), dense_rank() OVER (PARTITION BY attnum > 1 ORDER BY attnum) {own} ORDER BY 1",
        f"SELECT DISTINCT ON (attnum) attnum, attrelid::regclass {own} ORDER BY attnum, attlen, attrelid DESC LIMIT 2 OFFSET 1",
        f"SELECT string_agg(DISTINCT attname, ',' ORDER BY attname DESC), sum(attnum) / 2, bool_or(attnotnull), count(DISTINCT attlen) {own}",
        f"SELECT attname FROM pg_attribute WHERE false UNION SELECT attname {own} EXCEPT SELECT 'x' ORDER BY 1",
        f"SELECT attnum NOT IN (1, NULL), attnum <> ALL ('{{1,2}}'), attname ILIKE 'I_' {own} ORDER BY attnum",
        "SELECT s, n, unnest(ARRAY[1, 2]), generate_series(1, 3) FROM unnest(current_schemas(true)) WITH ORDINALITY x (s, n)",
        "SELECT array_to_string(ARRAY(SELECT nspname FROM pg_namespace WHERE oid = 11 OR nspname = 'public' ORDER BY 1), '+')",
        "WITH RECURSIVE n (i) AS (SELECT 1 FROM pg_am UNION SELECT i % 3 + 1 FROM n) SELECT sum(i) FROM n",
        *(f"SELECT * FROM {sides.format(join)} ON a.n = b.n ORDER BY 1, 2 NULLS FIRST" for join in ["LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]),
        f"SELECT * FROM {sides.format('RIGHT JOIN')} USING (n) ORDER BY 1",
    ]:
        assert answer(judge, sql), sql
        assert_same(sql)


def views():
    def run(*statements):
        for statement in statements:
            assert_same(statement)

    run(
        "CREATE VIEW v AS SELECT 1 AS one FROM t",
        "CREATE VIEW w AS SELECT DISTINCT * FROM v",
        "CREATE VIEW x AS SELECT id FROM t WHERE EXISTS (SELECT 1 FROM v WHERE id > 2)",
        "CREATE VIEW y AS SELECT SUM(one) AS total FROM v",
        "CREATE VIEW z AS SELECT * FROM w",
        "BEGIN",
        "CREATE OR REPLACE VIEW v AS SELECT 2 AS one, id FROM t",
        "SELECT total::int FROM y",
        "SAVEPOINT a",
    )
    for view in "wxz":
        assert_same(f"SELECT COUNT(*) FROM {view}", may_refuse=True)
        run("ROLLBACK TO a")
    run("ROLLBACK", *(f"SELECT COUNT(*) FROM {view}" for view in "wxz"))


def long_names():
    name = "v" * 63
    assert_same(f"CREATE VIEW {name}a AS SELECT 1", may_refuse=True)
    assert_same(f"CREATE OR REPLACE VIEW {name}b AS SELECT 2", may_refuse=True)
    assert_same(f"SELECT * FROM {name}a", may_refuse=True)


def failures():
    """Each list is sent as one message of the simple protocol, and then as one pipeline."""
    for messages in [
        [["SET snapshot = 1", "SELECT nothing"]],
        [["SET snapshot = 1", "ROLLBACK"]],
        [["SET snapshot = 1", "BEGIN"], ["ROLLBACK"]],
        [["SET snapshot = 1", "COMMIT", "SELECT nothing"]],
        [["SET snapshot = 1"], ["BEGIN"], ["ROLLBACK"]],
        [["BEGIN", "SET snapshot = 1", "SELECT nothing"], ["SAVEPOINT a"], ["ROLLBACK TO a"], ["COMMIT"]],
        [["BEGIN", "SET snapshot = never"], ["SELECT 1"], ["ROLLBACK"]],
        [["BEGIN", "SET snapshot = 1", "SAVEPOINT a", "SELECT nothing"], ["ROLLBACK TO a"], ["SELECT 1"], ["COMMIT"]],
    ]:
        for is_pipeline in [False, True]:
            for message in messages:
                theirs = [it.replace("snapshot", "geqo_threshold").replace("= 1", "= 3") for it in message]
                assert send(proxy, message, is_pipeline) == send(judge, theirs, is_pipeline), (messages, message)
            is_set = answer(judge, "SHOW geqo_threshold") == [[b"3"]]
            assert answer(proxy, "SELECT COUNT(*) FROM t") == [[b"3" if is_set else b"4"]], (messages, is_pipeline)
            answer(proxy, "RESET ALL"), answer(judge, "RESET ALL")


def send(db, statements, is_pipeline):
    """Returns whether one has failed, and the transaction's status."""
    if not is_pipeline:
        return bool(db.pgconn.exec_("; ".join(statements).encode()).error_message), db.pgconn.transaction_status
    db.pgconn.nonblocking, has_failed = 0, False
    db.pgconn.enter_pipeline_mode()
    for statement in statements:
        db.pgconn.send_query_params(statement.encode(), None)
    db.pgconn.pipeline_sync()
    while (result := db.pgconn.get_result()) is None or result.status != psycopg.pq.ExecStatus.PIPELINE_SYNC:
        has_failed |= result is not None and result.status == psycopg.pq.ExecStatus.FATAL_ERROR
    db.pgconn.exit_pipeline_mode()
    return has_failed, db.pgconn.transaction_status


globals()[sys.argv[2]]()
