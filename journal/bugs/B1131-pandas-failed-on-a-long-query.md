# B1131. pandas with psycopg2 failed on a query of over 63 bytes

**How it showed.** `read_sql` ended with "this query of the catalog is not supported".

**Cause.** pandas first asks whether the text is a table's name. PostgreSQL cuts a constant that is compared with a `name`. The catalog did not know which columns are names, and so refused every long constant.

**Fix.** Beside a column that is known to be a `name`, the constant is cut as PostgreSQL cuts it.

**Test.** `suppression.py` in `trefoil/tests/clients`.
