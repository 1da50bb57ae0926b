"""Runs SQL in DuckDB: a JSON string on each line in, a JSON object on each line out."""
import json
import sys

import duckdb


def cell(value):
    if isinstance(value, bool):
        return "t" if value else "f"
    return None if value is None else format(value, "f") if hasattr(value, "as_tuple") else str(value)


def connect():
    database = duckdb.connect(config={"threads": 1})
    # It would be drawn among the replies.
    database.execute("SET enable_progress_bar = false")
    database.execute("SET integer_division = true; SET default_null_order = 'postgres'")
    return database


database = connect()
for line in sys.stdin:
    sql = json.loads(line)
    try:
        if sql is None:
            database = connect()
        result = database.execute(sql or "SELECT 1")
        inexact = [str(column[1]) in ("DOUBLE", "FLOAT") for column in result.description or []]
        reply = {"Ok": {"inexact": inexact, "rows": [[cell(value) for value in row] for row in result.fetchall()]}}
    except Exception as error:
        reply = {"Err": str(error)}
    print(json.dumps(reply), flush=True)
