"""Statements that must end, and leave the proxy serving. The connection comes from the PG* variables."""

import socket
import struct

import psycopg

db = psycopg.connect(autocommit=True)
chain = lambda column, length: " OR ".join(f"{column} = {number}" for number in range(length))
for sql in [
    f"SELECT COUNT(*) FROM visits WHERE {chain('person', 100_000)}",
    f"SELECT COUNT(*) FROM pg_class WHERE {chain('oid', 100_000)}",
    f"SELECT COUNT(*) FROM pg_class WHERE {chain('oid', 1200)}",
    "WITH RECURSIVE n (i) AS (SELECT 1 FROM pg_class UNION ALL SELECT i + 1 FROM n) SELECT COUNT(*) FROM n",
]:
    assert db.pgconn.exec_(sql.encode()).status == psycopg.pq.ExecStatus.FATAL_ERROR, sql[:60]
    assert db.execute("SELECT COUNT(*) FROM pg_class").fetchone() == (1,)

message = lambda tag, body: tag + struct.pack("!i", len(body) + 4) + body
with socket.fromfd(db.pgconn.socket, socket.AF_INET, socket.SOCK_STREAM) as link:
    link.settimeout(120)
    link.sendall(message(b"P", b"\0SELECT COUNT(*) FROM visits\0\0\0") + message(b"B", bytes(8)))
    link.sendall(message(b"E", b"\0" + struct.pack("!i", 2**31 - 1)) + message(b"S", b""))
    heard = b""
    while b"Z\0\0\0\5" not in heard and (more := link.recv(9999)):
        heard += more
    assert b"SELECT 1\0" in heard, heard
