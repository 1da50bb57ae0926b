#!/usr/bin/env python3
"""Times a small and a large answer through each client, on a local network with no policy.

    bench/clients.py TREFOIL [CLIENT ...]

It needs the packages of scripts/requirements.txt, psql, R and JDBC. Each time is the median of five, in seconds, and includes connecting.
"""

import asyncio
import os
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from importlib import import_module as use
from pathlib import Path

ROWS = 100_000
QUERIES = {"SELECT COUNT(*) FROM t WHERE n > 5": 1, "SELECT n, day, cost, ward FROM t": ROWS}
SCHEMA = """CREATE TABLE t (n INT NOT NULL CHECK (n BETWEEN 0 AND 131071), cost DECIMAL(4, 2), ward VARCHAR(3) CHECK (ward IN ('a', 'icu')),
                            day DATE CHECK (day BETWEEN '2020-01-01' AND '2020-01-31'))"""
R = """ask <- function() nrow(DBI::dbGetQuery(DBI::dbConnect(RPostgreSQL::PostgreSQL(), host = "127.0.0.1", port = Sys.getenv("PGPORT")), commandArgs(TRUE)))
       invisible(loadNamespace("RPostgreSQL")); seconds <- system.time(rows <- ask())[[3]]; cat(rows, seconds)"""
JAVA = """class Ask { public static void main(String[] sql) throws Exception {
    long start = System.nanoTime(), count = 0;
    var db = java.sql.DriverManager.getConnection("jdbc:postgresql://127.0.0.1:" + System.getenv("PGPORT") + "/", "ada", "bench");
    for (var rows = db.createStatement().executeQuery(sql[0]); rows.next();) count++;
    System.out.print(count + " " + (System.nanoTime() - start) / 1e9);
} }"""
TREFOIL, PROFILE = str(Path(sys.argv[1]).resolve()), "--profile=net/profiles/researcher.toml"
Client = Callable[[str], tuple[int, float]]


def run(*words: str) -> str:
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def timed(count_rows: Callable[[str], int]) -> Client:
    def ask(sql: str) -> tuple[int, float]:
        start = time.perf_counter()
        return count_rows(sql), time.perf_counter() - start

    return ask


def self_timed(*command: str) -> Client:
    def ask(sql: str) -> tuple[int, float]:
        rows, seconds = run(*command, sql).split()
        return int(float(rows)), float(seconds)

    return ask


def clients(port: str) -> dict[str, Client]:
    uri = f"postgresql://ada:bench@127.0.0.1:{port}/trefoil?sslmode=disable"
    odbc = f"Driver={{PostgreSQL Unicode}};Server=127.0.0.1;Port={port};Database=trefoil;Uid=ada;Pwd=bench"

    async def by_asyncpg(sql: str) -> int:
        return len(await (await use("asyncpg").connect(uri)).fetch(sql))

    return {
        "query": timed(lambda sql: run(TREFOIL, "query", PROFILE, "--format=csv", sql).count("\n") - 1),
        "psql": timed(lambda sql: run("psql", "-XAtc", sql).count("\n")),
        "pandas-psycopg": timed(lambda sql: len(use("pandas").read_sql(sql, "postgresql+psycopg://"))),
        "pandas-psycopg2": timed(lambda sql: len(use("pandas").read_sql(sql, "postgresql+psycopg2://"))),
        "asyncpg": timed(lambda sql: asyncio.run(by_asyncpg(sql))),
        "polars-adbc": timed(lambda sql: len(use("polars").read_database_uri(sql, uri, engine="adbc"))),
        "polars-connectorx": timed(lambda sql: len(use("polars").read_database_uri(sql, uri))),
        "ibis": timed(lambda sql: len(use("ibis").connect(uri).sql(sql).to_pyarrow())),
        "odbc": timed(lambda sql: len(use("pyodbc").connect(odbc).execute(sql).fetchall())),
        "r": self_timed("Rscript", "ask.R"),
        "jdbc": self_timed("java", "-cp", "/usr/share/java/postgresql.jar", "Ask.java"),
    }


def measure(port: str) -> None:
    os.environ.update(PGHOST="127.0.0.1", PGPORT=port, PGUSER="ada", PGPASSWORD="bench")
    for name, ask in clients(port).items():
        if name in (sys.argv[2:] or [name]):
            medians = []
            for sql, expected in QUERIES.items():
                counts, seconds = zip(*(ask(sql) for _ in range(5)))
                assert set(counts) == {expected}, (name, counts)
                medians.append(f"{statistics.median(seconds):8.3f}")
            print(f"{name:18}", *medians, flush=True)


warnings.simplefilter("ignore")
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    lines = (f"{n},2020-01-{n % 31 + 1:02},{n % 9973 / 100},{'a' if n % 7 else 'icu'}\n" for n in range(ROWS))
    for file, text in {"schema.sql": SCHEMA, "t.csv": "n,day,cost,ward\n" + "".join(lines), "ask.R": R, "Ask.java": JAVA}.items():
        Path(file).write_text(text)
    try:
        run(TREFOIL, "dev", "up", "--dir=net", "--schema=schema.sql", "--policy=open", "--workers=1", "--hospitals=1")
        run(TREFOIL, "upload", "--profile=net/profiles/hospital-1.toml", "--batch=all", "t=t.csv")
        command, password = [TREFOIL, "proxy", PROFILE, "--port=0"], {"TREFOIL_PROXY_PASSWORD": "bench"}
        with subprocess.Popen(command, env=os.environ | password, stderr=subprocess.PIPE, text=True) as proxy:
            try:
                assert proxy.stderr
                measure(proxy.stderr.readline().strip().rsplit(":")[-1])
            finally:
                proxy.terminate()
    finally:
        run(TREFOIL, "dev", "down", "--dir=net")
