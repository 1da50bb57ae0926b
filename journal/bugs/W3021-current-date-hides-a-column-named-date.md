# W3021. `CURRENT_DATE` in the select list takes the place of a column named `date`
- **Promise.** P14. The clients' review has the column's name as a lead; it also changes rows.
- **Shows.** With a column `date`: `SELECT patient_id, CURRENT_DATE FROM v ORDER BY date, patient_id LIMIT 1` gives patient 1, and PostgreSQL patient 3. `DISTINCT ON (date)` gives 1 row for 3, and a `NATURAL JOIN` no rows. Seen in `trefoil query` and the proxy.
- **Cause.** `proxy/src/today.rs:46` writes `DATE '...'`, whose column is named `date`, and `ORDER BY` prefers that. `Text::bound` guards parameters against just this.
- **Fix.** Write a form that the planner names `current_date` (also under a cast or as a scalar subquery), or add `AS "current_date"` by `end_of_column`.

Open. Found by a model's test of the clients. Its script is not in this repository.
