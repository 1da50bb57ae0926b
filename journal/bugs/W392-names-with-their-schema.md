# W392. `public.t.n` was refused if a subquery read `t` again

**How it showed.** Since W302, `... FROM public.t WHERE public.t.n > (SELECT AVG(public.t.n) FROM public.t)` was refused. And `public.t.*` still meant an inner alias `t`, as did `public.p.n` any alias `p`.

**Cause.** The binder counted the tables of that name, and did not know which of them are aliases.

**Fix.** A name with its schema is refused just where the innermost table of that name is an alias or a CTE (`is_alias`).

**Test.** `judge/tests/behaviour/misread.slt`, against PostgreSQL.

**Cost.** None.
