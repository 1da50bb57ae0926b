"""A researcher's session from Python. The connection comes from the PG* variables."""

from datetime import date
from decimal import Decimal

import pandas
import psycopg
import sqlalchemy

with psycopg.connect(autocommit=True) as connection:
    sql = "SELECT day, ward, cost, cost > 1 FROM visits WHERE day >= %s AND person <> %s AND cost < %s ORDER BY day"
    for binary in (False, True):
        rows = connection.execute(sql, [date(2021, 3, 2), 2, Decimal("99.5")], binary=binary).fetchall()
        assert rows == [
            (date(2021, 3, 9), "icu", Decimal("99.00"), True),
            (date(2024, 2, 29), None, Decimal("0.25"), False),
        ], rows

    assert connection.execute("SELECT COUNT(*) FROM visits WHERE ward = %s", ["a' OR ''='"]).fetchone() == (0,)

    connection.execute("CREATE TEMP VIEW paid AS SELECT * FROM visits WHERE cost > 1")
    connection.execute("CREATE TEMP VIEW payers (who) AS SELECT DISTINCT person FROM paid")
    rows = connection.execute("WITH v AS (SELECT * FROM visits) SELECT hospital_id FROM v, payers WHERE who = person ORDER BY 1 DESC")
    assert rows.fetchall() == [(2,), (1,)]

    for sql, state in [("DELETE FROM visits", "25006"), ("SELECT 1 / (person - 3) FROM visits", "22000")]:
        try:
            connection.execute(sql)
            raise AssertionError(sql)
        except psycopg.Error as error:
            assert error.sqlstate == state, error

engine = sqlalchemy.create_engine("postgresql+psycopg://")
assert sqlalchemy.inspect(engine).get_table_names() == ["visits"]
visits = sqlalchemy.Table("visits", sqlalchemy.MetaData(), autoload_with=engine)
assert sqlalchemy.inspect(engine).get_indexes("visits") == []
types = [(str(column.type), column.nullable) for column in visits.columns]
assert types == [("INTEGER", False), ("SMALLINT", False), ("DATE", False), ("VARCHAR(3)", True), ("NUMERIC(6, 2)", True)], types
dear = sqlalchemy.select(sqlalchemy.func.count().label("n")).where(visits.c.cost > 1, visits.c.ward.in_(["a", "icu"]))
assert pandas.read_sql(dear, engine).n[0] == 2
frame = pandas.read_sql("SELECT hospital_id, AVG(cost) AS mean FROM visits GROUP BY 1 ORDER BY 1", engine)
assert frame.to_dict("list") == {"hospital_id": [1, 2], "mean": [10.5, 49.625]}, frame
