"""Follows the advice of a withheld answer, in pandas. The network is that of `small_cells` in `postgres.rs`."""

import re
import warnings

import pandas
import psycopg
import psycopg2
import sqlalchemy

warnings.filterwarnings("ignore", "pandas only supports SQLAlchemy")
BY_WARD = "SELECT ward, COUNT(*) AS n, COUNT(*) FILTER (WHERE cost > {}) AS dear FROM visits {} GROUP BY 1 ORDER BY 1".format


def cells(frame):
    return frame.astype(object).where(frame.notna(), None).values.tolist()


engines = [sqlalchemy.create_engine(f"postgresql+{driver}://") for driver in ["psycopg2", "psycopg"]]
for db in [*engines, psycopg2.connect(""), psycopg.connect()]:
    try:
        raise AssertionError(pandas.read_sql(BY_WARD(50, ""), db))
    except (pandas.errors.DatabaseError, psycopg2.Error, psycopg.Error) as error:
        advice = re.findall("put `(.*?)` before the query", str(error))[0]
    if db not in engines:
        db.rollback()

    for limit, values in [(50, None), ("%s", (50,))]:
        frame = pandas.read_sql(advice + BY_WARD(limit, ""), db, params=values)
        assert list(frame) == ["ward", "n", "dear", "masked_cells", "rows_left_out"], frame
        some = "any that rest on fewer than 11 patients"
        assert cells(frame) == [["a", 40, 20, None, some], ["b,c", 40, None, "dear", some]], frame
        assert frame.n.dtype == "int64"

    frame = pandas.read_sql(advice + BY_WARD(50, "WHERE ward = 'icu'"), db)
    assert cells(frame) == [[None] * 4 + ["all, if there are any: each rests on fewer than 11 patients"]], frame

with psycopg.connect(options="-c small_cells=mark") as db:
    assert len(db.execute(BY_WARD(50, "")).fetchone()) == 5
    # What tools ask by themselves reads no patient's row.
    assert db.execute("SELECT 1").fetchall() == [(1,)]
    for no_rows in ["WHERE 0 = 1", "LIMIT 0"]:
        cursor = db.execute(f"SELECT ward FROM visits {no_rows}", prepare=True)
        assert (len(cursor.description), cursor.fetchall()) == (1, [])
    assert db.execute("SET small_cells = 'suppress';" + BY_WARD(50, "")).fetchall() == [("a", 40, 20), ("b,c", 40, None)]
