"""The same messages to the proxy, which the PG* variables name, and to PostgreSQL. The replies must be the same.

    wire.py POSTGRESQL CHECK
"""

import socket
import struct
import sys

import psycopg

ROWS = "SELECT id FROM t ORDER BY id"


def message(tag, *parts):
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return tag.encode() + struct.pack("!i", len(body) + 4) + body


def listed(code, numbers):
    return struct.pack(f"!h{len(numbers)}{code}", len(numbers), *numbers)


def query(sql):
    return message("Q", sql)


def parse(sql, name="", types=()):
    return message("P", name, sql, listed("i", types))


def bind(*values, portal="", name="", formats=(), results=()):
    fields = [struct.pack("!i", -1) if value is None else struct.pack("!i", len(value)) + value for value in values]
    return message("B", portal, name, listed("h", formats), struct.pack("!h", len(values)), *fields, listed("h", results))


def execute(portal="", rows=0):
    return message("E", portal, struct.pack("!i", rows))


def describe(what):
    return message("D", what)


SYNC = message("S")


def essence(tag, body):
    """Without an error's words, or where a column is stored. The proxy has one code for all wrong queries."""
    if tag == "E":
        code = next(field[1:] for field in body.split(b"\0") if field[:1] == b"C")
        return code if code in [b"42P03", b"42P05"] or code[:2] != b"42" else b"42"
    if tag == "T":
        columns, rest = [], body[2:]
        while rest:
            name, rest = rest.split(b"\0", 1)
            columns.append((name, *struct.unpack("!6xi6xh", rest[:18])))
            rest = rest[18:]
        return columns
    return body


def replies(db, messages):
    heard = []
    with socket.socket(fileno=socket.dup(db.pgconn.socket)) as link:
        link.settimeout(120)
        link.sendall(b"".join(messages))
        stream, left = link.makefile("rb"), sum(it[:1] in b"QS" for it in messages)
        while left:
            tag, length = struct.unpack("!ci", stream.read(5))
            heard.append((tag.decode(), essence(tag.decode(), stream.read(length - 4))))
            left -= tag == b"Z"
    db.close()
    return [reply for reply in heard if reply[0] != "N"]


differences = []


def same(*messages):
    ours, theirs = replies(psycopg.connect(), messages), replies(psycopg.connect(sys.argv[1], port=5432), messages)
    if ours != theirs:
        differences.append(f"{messages}\n  proxy:      {ours}\n  PostgreSQL: {theirs}")


def lifetimes():
    begin, commit = query("BEGIN"), query("COMMIT")
    for portal in ["", "p"]:
        opened = [parse(ROWS, "s"), bind(portal=portal, name="s"), execute(portal, 1), SYNC]
        same(*opened, execute(portal), SYNC)
        same(begin, *opened, execute(portal, 2), execute(portal, 2), execute(portal), SYNC, commit, execute(portal), SYNC)
        same(begin, *opened, query("SELECT nothing"), execute(portal), SYNC)
        same(begin, *opened, bind(portal=portal, name="s"), execute(portal), SYNC)
        same(begin, *opened, message("C", "P" + portal), execute(portal), SYNC)
        same(begin, *opened, parse("COMMIT"), bind(portal="c"), execute("c"), execute(portal), SYNC)
    same(begin, parse(ROWS), bind(portal="p"), execute("p", 1), SYNC, query("FETCH p"), query("CLOSE p"), query("CLOSE p"))
    again = [bind(name="s"), execute(), SYNC, parse(ROWS, "s"), SYNC]
    for ending in ["DEALLOCATE s", "DEALLOCATE PREPARE ALL", "DEALLOCATE other", "DISCARD ALL", "BEGIN; DISCARD ALL", "EXECUTE s"]:
        same(parse(ROWS, "s"), SYNC, query(ending), *again)
    same(parse(ROWS, "s"), message("C", "Ss"), message("C", "Ss"), *again)
    same(query(f"PREPARE s AS {ROWS}"), *again)
    same(parse(ROWS), SYNC, query(""), bind(), SYNC)
    same(parse(""), describe("S"), bind(), describe("P"), execute(), SYNC)


def errors():
    for sql in ["SELEC 1", "SELECT 1 +", "SELECT 'open", "SELECT nothing FROM t", "SELECT id FROM nothing WHERE id = $1", "SELECT 1; SELECT 2",
                "SELECT $2::int8", "SELECT id FROM t WHERE date = $1 AND id = date", "DECLARE c CURSOR FOR SELECT nothing"]:
        same(parse(ROWS), SYNC, parse(sql), SYNC, bind(), execute(), SYNC)
    one = parse("SELECT id, date FROM t WHERE id = $1")
    for wrong in [bind(), bind(b"1", b"2"), bind(b"x"), bind(b"1", formats=[0, 0]), bind(b"1", results=[0, 0, 0]), bind(b"1", name="other")]:
        same(one, wrong, execute(), SYNC)
    same(parse(ROWS), bind(b"1"), SYNC)
    same(describe("Sother"), SYNC, describe("Pother"), SYNC)
    same(query("BEGIN; SELECT nothing"), parse(ROWS), SYNC, parse("ROLLBACK"), bind(), execute(), SYNC)


def settings():
    for sql in ["SET TIME ZONE 'Europe/Berlin'", "SET application_name = 'Paper'"]:
        same(query("SET TIMEZONE = 'Asia/Tokyo'"), query("BEGIN"), query(sql), query(sql), query("ROLLBACK"), parse(sql), bind(), execute(), SYNC)
    same(query("SET application_name = 'a'"), query("SHOW application_name"), query("RESET ALL"), query("CLOSE ALL; UNLISTEN *"))


def after_a_copy():
    def run(sql):
        return [parse(sql), bind(), execute()]

    def load(rows):
        return [*run("COPY codes FROM STDIN"), message("d", rows), message("c")]

    made, rows = query("CREATE TEMP TABLE codes (code INT)"), query("SELECT code::bigint FROM codes ORDER BY 1")
    same(made, *load(b"7\n"), *run("TRUNCATE codes"), *load(b"8\n"), SYNC, rows)
    same(made, *run("BEGIN"), *load(b"7\n"), *run("ROLLBACK"), SYNC, rows)
    same(made, *load(b"6\n"), *load(b"7\t8\n"), *load(b"9\n"), SYNC, rows)


def cursors():
    declare = f"DECLARE c NO SCROLL CURSOR {{}} FOR {ROWS}".format
    same(query(declare("")))
    for hold in ["", "WITH HOLD", "WITHOUT HOLD"]:
        same(query("BEGIN"), query(declare(hold)), describe("Pc"), SYNC, query("MOVE c; FETCH NEXT FROM c; COMMIT"), query("FETCH ALL IN c"))
    same(query("BEGIN"), query(declare("")), parse("FETCH 2 c"), bind(results=[1]), describe("P"), execute(), SYNC, query(declare("")))
    same(query("PREPARE p (int) AS SELECT id / $1 FROM t WHERE date > $2 ORDER BY 1"), query("EXECUTE p (1 + 1, '2020-06-01')"),
         query("EXECUTE p (1)"), query("EXECUTE p (id, NULL)"))
    awkward = "SELECT id, date, id > 1 AS \"a,b\", id * 1e-7::float8, NULLIF(id, 2), '', E'a\\t\"b\",\\\\' FROM t ORDER BY id"
    for options in ["", "CSV HEADER", "(FORMAT binary)", "(FORMAT csv, DELIMITER ';', NULL 'NA')"]:
        same(query(f"COPY ({awkward}) TO STDOUT {options}"))


def values():
    def ask(condition, value, oid=0):
        sql = f"SELECT id, date FROM t WHERE {condition} ORDER BY id"
        same(parse(sql, types=[oid]), describe("S"), bind(value, formats=[1], results=[1, 0]), describe("P"), execute(), SYNC)

    ask("id * 0.1 < $1", struct.pack("!f", 0.2), 700)
    ask("id + 825373490 = $1 + 0", b"1234")
    ask("date + $1 > '2020-12-05'", struct.pack("!qii", -1, 2, 0), 1186)
    ask("date + $1::interval > '2020-12-05'", struct.pack("!qii", 1, 2, 10))
    array = struct.pack("!5i", 1, 1, 20, 2, 1) + struct.pack("!iqi", 8, 3, -1)
    for condition in ["id = ANY ($1)", "(id <> ALL ($1)) IS NULL", "NOT NULLIF(id, 1) = ANY ($1::int8[])"]:
        for value in [array, struct.pack("!3i", 0, 0, 20), None]:
            ask(condition, value)
    ask("id IN (SELECT * FROM UNNEST($1::int8[]))", array)
    for sql, *texts in [
        ("SELECT id FROM t WHERE id::text LIKE ANY ($1) ORDER BY 1", b'{1%, "2"}'),
        ("SELECT COUNT(*) FROM generate_series($1::date, $2, '1 month') day WHERE day > $1", b"2020-01-01", b"2020-05-01"),
        ("SELECT SUM(n) FROM generate_series(1, $1) n WHERE n < $1", b"4"),
        ("SELECT COUNT(*) OVER (ORDER BY date RANGE $1 PRECEDING), COUNT(*) OVER (ORDER BY id ROWS $2 PRECEDING) FROM t ORDER BY id", b"90 days", b"1"),
        ("SELECT id FROM t WHERE date::timestamp = $1", b"2020-02-03 00:00:00+02"),
    ]:
        same(parse(sql), describe("S"), bind(*texts), execute(), SYNC)


def types():
    """Each form, with a parameter beside an operand of each type."""
    operands = ["id", "id::int", "id::int2", "id * 1.5", "id::float8", "date", "date::timestamp", "DATE_TRUNC('day', date)", "id::text", "(id > 1)"]
    forms = ["{} = $1", "$1 < {}", "{} BETWEEN $1 AND $2", "{} IN ($1, $2)", "{} = ANY ($1)", "COALESCE({}, $1) IS NULL", "NULLIF($1, {}) IS NULL",
             "{} + $1 IS NULL", "{} - $1 IS NULL", "$1 * {} IS NULL", "CASE WHEN $2 THEN $1 ELSE {} END IS NULL", "$1 IN (SELECT {} FROM t)"]
    conditions = [form.format(operand) for form in forms for operand in operands] + [
        "$1", "$1 = $2", "$1::int > 1", "id::text LIKE $1 || '%'", "LEFT(id::text, $1) = $2", "ROUND(id * 1.5, $1) > $2", "ABS($1) > 1",
        "EXTRACT(YEAR FROM date) = $1", "DATE_PART($1, date) = $2", "date + $1 * INTERVAL '1 day' > $2", "date - date > $1",
        "date + ($1 || ' days')::interval > $2", "MAKE_DATE($1, 1, 1) < date", "DATE($1) = date", "'a'::bpchar = $1",
        "(SELECT COUNT(*) FROM t) > $1", "(SELECT AVG(id) FILTER (WHERE $2) FROM t) > $1", "(SELECT MAX(date) FROM t) > $1",
        "(SELECT PERCENTILE_CONT($2) WITHIN GROUP (ORDER BY id) FROM t) > $1", "$1 IN (SELECT LAG(date, $2, $3) OVER (ORDER BY id) FROM t)",
        "id IN (SELECT $1 UNION SELECT id FROM t LIMIT $2)", "EXISTS (WITH x (day) AS (SELECT date FROM t) SELECT 1 FROM x WHERE day = $1)",
    ]
    for condition in conditions:
        same(parse(f"SELECT id FROM t WHERE {condition}"), describe("S"), SYNC)
    same(parse("SELECT relkind FROM pg_class WHERE relname = $1 AND oid = $2 AND relkind = ANY ($3) LIMIT $4"), describe("S"), SYNC)


globals()[sys.argv[2]]()
assert not differences, "\n".join(differences)
