# W3226. Five small differences from PostgreSQL in the proxy

**Found by** a model's test of the fixes of saved tables.

**How it shows.** An integer column takes `VALUES (true)`. A held cursor outlives a failed implicit transaction. `DROP TABLE IF EXISTS public.u` drops a temporary `u`. asyncpg's `INSERT ... SELECT $1` wants a text. `CURRENT_DATE::text time` is a syntax error, which W3021's fix caused.

**Cause.** In that order: `with_typed_cells`, `connection.rs`, `session.rs`, `typed_values` and `text.rs`, all in `proxy/src`.

**Fix.** A cell's own type is checked before its cast, and a parameter that is a whole column takes the table's type (`tables/assignment.rs`). Held cursors are counted in the state that a rollback restores.
`DROP TABLE public.u` finds no temporary table. `TIME ZONE` is a part of a type only after `WITH` or `WITHOUT`.

**Test.** `statements` and `drivers` in `transactions.py`, `an_integer_column_takes_no_boolean` and `a_drop_in_public_takes_no_temporary_table`.
