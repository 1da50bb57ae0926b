# The types of parameters

**Problem.** The proxy described every undeclared parameter as `unknown`, so asyncpg could send none but texts. It typed repeated ones from tokens: 600 lines guessed
PostgreSQL's order of analysis, and planned the query up to 32 times for each parameter, each time in a child process (C100, C204).

**Options.**

1. Try each type until the query binds, as ed4d51c did. It calls an integer `numeric`, which changes a quotient.
2. Note each coercion while the plan is converted. A plan has `WHERE` below the select list, and PostgreSQL analyses the list first. `LIMIT`, frames and series are constants by then.
3. Walk the bound tree in PostgreSQL's order. Names are resolved there, and every operator is a call, which the converter's own rules can type on stand-ins.

**Choice.** The third (`sql/src/convert/parameters.rs`), in one child process for a statement. To learn what a place asks for, the call is made with `'?'` there: the type
is the one whose reader fails in the same way. So a new function needs nothing here. `wire.py` compares the described types of 143 statements with PostgreSQL's.
In `workload/`'s queries, constants were made parameters at random. Of 504 such statements, 316 got PostgreSQL's types, 156 failed in both, 26 had DuckDB's spellings,
and 6 had `text` for `varchar`, which the planner does not tell apart.

**Cost.** A list of 3,000 parameters took 0.30 s for 0.51 s. But a statement is now checked when it is parsed and again when it is bound, each time in a child process:
on an empty network, one with a single undeclared parameter went from 47 to 100 ms. That was before its messages shared one fetch of the schema.

A parameter with one use still becomes a bare constant, since a steward's template takes no cast. The planner has no `timestamptz`, so the walk marks the values that have that type in PostgreSQL.
