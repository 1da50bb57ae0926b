"""Transactions on saved tables, through the proxy and in PostgreSQL.

    transactions.py POSTGRESQL CHECK
"""

import random
import sys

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


globals()[sys.argv[2]]()
