# W3226. Five small differences from PostgreSQL in the proxy

**Found by** a model's test of the fixes of saved tables.

**How it shows.** An integer column takes `VALUES (true)`. A held cursor outlives a failed implicit transaction. `DROP TABLE IF EXISTS public.u` drops a temporary `u`. asyncpg's `INSERT ... SELECT $1` wants a text. `CURRENT_DATE::text time` is a syntax error, which W3021's fix caused.

**Cause.** In that order: `with_typed_cells`, `connection.rs`, `session.rs`, `typed_values` and `text.rs`, all in `proxy/src`.

**Open.** No fix was tried.
