# W3904. A list in parentheses lost its zeros, and `public.` found temporary tables

- **Found by** a model that tested the clients.
- **How it showed.** `INSERT INTO t (code) (VALUES ('007'), (250))` stored `7` in a text. `DROP VIEW IF EXISTS public.v` and `TRUNCATE public.t` hit temporary ones.
- **Cause.** Only a bare list had its cells cast to their columns. Only `DROP TABLE` looked at the schema's name.
- **Fix.** `INSERT` takes the parentheses off a list. `DROP VIEW`, `TRUNCATE` and `DELETE` find nothing temporary in `public` (`proxy/src/tables/statement.rs`, `views.rs`).
- **Later.** Queries and `INSERT` followed with [U15](U15-unnoted-widths-and-temporary-tables-in-public.md).
- **Test.** `postgres::a_list_in_parentheses_takes_its_columns_types`, `a_name_in_public_removes_nothing_temporary`.
