"""Three connections' transactions among kills, leases, tickets, uploads and withdrawals.

    long_study.py POSTGRESQL TREFOIL FOLDER SEED

PostgreSQL runs what the proxy has committed, on a copy of the snapshot that each statement read. Every table, kept
snapshot and ticket must give its rows until its owner ends it. Only a withdrawal ends the first two sooner.
"""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import psycopg

judge = psycopg.connect(sys.argv[1], port=5432, autocommit=True)
program, folder, chance = sys.argv[2], Path(sys.argv[3]), random.Random(int(sys.argv[4]))
os.environ["TREFOIL_WORK_DIR"] = str(folder / "uploads-work")


def command(member: str, *words: object) -> list[str]:
    place = ["--dir", folder] if member == "dev" else ["--profile", folder / f"profiles/{member}.toml"]
    return [str(word) for word in [program, *words, *place]]


def call(member: str, *words: object, unless: str | None = None) -> str:
    """Its output, or nothing if it was refused in the words `unless`."""
    ended = subprocess.run(command(member, *words), check=False, capture_output=True, text=True)
    assert ended.returncode == 0 or unless and unless in ended.stderr, ended
    return "" if ended.returncode else ended.stdout


@dataclass
class Session:
    db: psycopg.Connection
    statements: list[str] = field(default_factory=list)
    batches: dict[str, set[int]] = field(default_factory=dict)


class Study:
    """Each batch has one row, its own number. So a set of batches is a snapshot's rows."""

    def __init__(self) -> None:
        self.step, self.seen = 0, Counter[str]()
        self.newest: set[int] = set()
        self.tables: dict[str, set[int]] = {"a": set(), "b": set()}
        self.kept: dict[int, set[int]] = {}
        self.tickets: dict[str, set[int]] = {}
        self.start_proxy()

    def start_proxy(self) -> None:
        environment = {**os.environ, "TREFOIL_PROXY_PASSWORD": "secret"}
        self.proxy = subprocess.Popen(command("researcher", "proxy", "--port", 0), env=environment, stderr=subprocess.PIPE)
        assert self.proxy.stderr
        self.url = f"host=127.0.0.1 port={int(self.proxy.stderr.readline().split(b':')[-1])} user=ada password=secret"
        self.reader = psycopg.connect(self.url, autocommit=True)
        self.sessions = [Session(psycopg.connect(self.url)) for _ in range(3)]

    def change(self) -> None:
        at, name = chance.randrange(3), chance.choice("ab")
        session, room = self.sessions[at], chance.choice(["", "WITH (max_rows = 99)"])
        replace = f"DROP TABLE {name}; CREATE TABLE {name} {{room}} AS SELECT id AS n FROM {{t}}"
        sql = chance.choice([
            replace,
            replace,
            f"INSERT INTO {name} VALUES ({-self.step})",
            f"DELETE FROM {name} WHERE n % 3 = {self.step % 3}",
            f"SAVEPOINT s; TRUNCATE {name}; INSERT INTO {name} SELECT id FROM {{t}}; ROLLBACK TO s",
        ])
        try:
            session.db.execute(sql.format(room=room, t="t"))
        except psycopg.Error as error:
            is_erased = session.batches.get(name, self.tables[name]) - self.newest
            assert "cannot be kept" in str(error) or is_erased and "erased" in str(error), (sql, error)
            return self.end(at, "rollback")
        session.statements.append(sql.format(room="", t=f"unnest(ARRAY{sorted(self.newest)}::BIGINT[]) t(id)"))
        if sql == replace:
            session.batches[name] = self.newest
        if chance.random() < 0.6:
            self.end(at, chance.choice(["commit"] * 4 + ["rollback", "close"]))

    def end(self, at: int, ending: str) -> None:
        session = self.sessions[at]
        try:
            getattr(session.db, ending)()
        except psycopg.errors.SerializationFailure:
            ending = "conflict"
        if ending == "commit":
            judge.execute(";".join(["BEGIN", *session.statements, "COMMIT"]))
            self.tables |= session.batches
        self.seen[ending] += 1
        self.sessions[at] = Session(psycopg.connect(self.url) if session.db.closed else session.db)

    def kill_proxy(self) -> None:
        self.proxy.kill()
        self.proxy.wait()
        self.start_proxy()

    def kill_party(self) -> None:
        """It loses its results too. The check that follows has them repaired before the next party's turn."""
        party = chance.randrange(3)
        while nodes := [node for node in json.loads(call("dev", "dev", "ps", "--json")) if node["party"] == party]:
            for node in nodes:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(node["pid"], signal.SIGKILL)
        shutil.rmtree(folder / f"party-{party}/store/results", ignore_errors=True)
        call("dev", "dev", "up")

    def upload(self) -> None:
        (folder / "t.csv").write_text(f"id\n{self.step}\n")
        call("hospital-1", "upload", f"t={folder / 't.csv'}", "--batch", f"b{self.step}")
        self.newest = self.newest | {self.step}

    def withdraw(self) -> None:
        if len(self.newest) > 1:
            batch = chance.choice(sorted(self.newest)[-2:])
            call("hospital-1", "withdraw", "--batch", f"b{batch}")
            self.newest = self.newest - {batch}

    def keep(self) -> None:
        if number := call("researcher", "snapshots", "keep", unless="most"):
            self.kept[int(number)] = self.newest

    def release(self) -> None:
        if self.kept:
            call("researcher", "snapshots", "release", self.kept.popitem()[0])

    def detach(self) -> None:
        if len(self.tickets) > 1:
            call("researcher", "discard", self.tickets.popitem()[0])
        self.tickets[call("researcher", "query", "--detach", "SELECT id FROM t ORDER BY 1").strip()] = self.newest

    def expect(self, sql: str, batches: set[int], rows: list[tuple[int]]) -> None:
        try:
            answer = self.reader.execute(sql).fetchall()
        except psycopg.Error as error:
            assert batches - self.newest and "erased" in str(error), (sql, error)
        else:
            assert batches <= self.newest and answer == rows, (sql, answer, rows)

    def check_tables(self) -> None:
        for name, batches in self.tables.items():
            sql = f"SELECT n FROM {name} ORDER BY 1"
            self.expect(sql, batches, judge.execute(sql).fetchall())

    def check_claims(self) -> None:
        for number, batches in self.kept.items():
            self.reader.execute(f"SET snapshot = {number}")
            self.expect("SELECT id FROM t ORDER BY 1", batches, [(batch,) for batch in sorted(batches)])
            self.reader.execute("RESET snapshot")
        for ticket, batches in self.tickets.items():
            assert call("researcher", "fetch", "--format", "csv", ticket).split()[1:] == [str(it) for it in sorted(batches)]

    def run(self) -> None:
        self.upload()
        for db in [self.reader, judge]:
            db.execute("CREATE TABLE a (n BIGINT); CREATE TABLE b (n BIGINT)")
        actions = [self.change] * 36 + [self.upload] * 8 + [self.keep, self.release, self.detach] * 3
        actions += [self.withdraw, self.kill_proxy, self.kill_party] * 2
        chance.shuffle(actions)
        for self.step, action in enumerate(actions, 1):
            print(self.step, action.__name__)
            action()
            self.check_tables()
            # A claim that has ended does not come back.
            if action != self.change:
                self.check_claims()
        self.check_claims()
        print(self.seen)
        assert self.seen["commit"]


study = Study()
try:
    study.run()
finally:
    study.proxy.kill()
