# C1. JDBC read garbage from a statement's sixth execution on

**How it showed.** `SELECT SUM(n) / ?` gave 4631501856787818086 for 44.8, with no error.

**Cause.** A client is told a statement's types once. The proxy sent each answer in whatever types it had, and those followed the parameter's value
(C2).

**Fix.** A prepared statement keeps its first description. Every later answer is sent in those types, or fails with PostgreSQL's "cached plan must not
change result type", on which drivers prepare it anew.

**Test.** `parameters_and_types_are_as_in_postgresql_across_a_change_of_the_schema` in `trefoil/tests/postgres.rs`, with JDBC and with libpq in
binary.
