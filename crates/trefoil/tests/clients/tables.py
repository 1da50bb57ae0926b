"""Saved tables from Python. The table `paid` is there already. The connection comes from the PG* variables."""

import datetime

import pandas
import psycopg
import sqlalchemy

WARDS = pandas.DataFrame({"ward": ["a", "icu", None], "weight": [1, 3, 5], "since": datetime.date(2021, 3, 2)})

for driver in ["psycopg", "psycopg2"]:
    engine = sqlalchemy.create_engine(f"postgresql+{driver}://")
    assert "paid" in sqlalchemy.inspect(engine).get_table_names()
    assert sorted(pandas.read_sql_table("paid", engine).cost) == [10.5, 99]
    for method in [None, "multi"]:
        WARDS.to_sql("wards", engine, if_exists="replace", method=method)
        weights = pandas.read_sql("SELECT weight FROM visits JOIN wards USING (ward) WHERE day >= since", engine)
        assert list(weights.weight) == [3]

with psycopg.connect() as connection:
    connection.execute("CREATE TEMP TABLE dear AS SELECT person, ward FROM paid WHERE ward = %s", ["icu"])
    connection.commit()
    connection.execute("INSERT INTO dear (person) SELECT person FROM visits WHERE person > %s", [1])
    connection.execute("DROP TABLE paid")
    assert connection.execute("SELECT * FROM dear ORDER BY 1").fetchall() == [(1, "icu"), (2, None), (3, None)]
    connection.rollback()
    assert connection.execute("SELECT COUNT(*) FROM dear JOIN paid USING (person)").fetchall() == [(2,)]
    connection.execute("DELETE FROM dear WHERE ward = %s", ["icu"])
    assert connection.execute("SELECT * FROM dear").fetchall() == []
    connection.rollback()
    assert connection.execute("SELECT * FROM dear").fetchall() == [(1, "icu")]

    # These zones are 24 hours apart, and one of them is always on another day than UTC.
    for zone, hours in [("Pacific/Kiritimati", 14), ("Pacific/Honolulu", -10)]:
        clock = datetime.timezone(datetime.timedelta(hours=hours))
        first = datetime.datetime.now(clock).date()
        connection.execute(f"SET TIME ZONE '{zone}'; CREATE TEMP TABLE made AS SELECT CURRENT_DATE AS day")
        [days] = connection.execute("SELECT day, CURRENT_DATE + %s FROM made", [0])
        assert all(first <= day <= datetime.datetime.now(clock).date() for day in days), days
        connection.rollback()
