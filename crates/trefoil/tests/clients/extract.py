"""Models on the extract of extract.R, as prepared statements. The connection comes from the PG* variables."""

import psycopg

with psycopg.connect(autocommit=True) as db:
    db.execute("SET extract = 'payers'")
    for model in ["linear 'cost ~ 1'", "kaplan-meier 'Surv(cost, event) ~ 1' TIMES 20"]:
        sql = f"-- A comment.\nFIT {model}; SELECT *, 1 AS event FROM visits WHERE hospital_id < %s"
        cursor = db.execute(sql, [9], prepare=True, binary=True)
        [row] = cursor.fetchall()
        names = [column.name for column in cursor.description]
        assert names[:3] == ["term", "estimate", "std_error"] and names[-1] == "n", names
        assert abs(row[1] - (109.75 / 3 if model.startswith("linear") else 1 / 3)) < 0.001, row
