# W3905. A view changed its answer when a column became a `BIGINT`

- **Found by** a model that tested the clients.
- **How it showed.** A view with `SUM(x) / COUNT(*)` gave 1 patient for 2, and `REFRESH TABLE` put 1.5 in a `BIGINT`. Once `NOT NULL` was dropped, it put a NULL in a `NOT NULL` column.
- **Cause.** All integers were noted as one type, though the sum of a `BIGINT` is a `numeric`. A refresh repeated none of the checks of an `INSERT`.
- **Fix.** The noted types tell a `BIGINT` apart, and a view or a refresh that has a `SUM` is refused after such a change (`proxy/src/sources.rs`). Earlier clients pass over the new entries.
  A refresh types each part again: it casts a wider integer to its column, and refuses what may put a NULL in a `NOT NULL` (`tables/refresh.rs`).
- **Later.** [U15](U15-unnoted-widths-and-temporary-tables-in-public.md) has the views whose types were noted before this fix.
- **Test.** `transactions::a_column_that_becomes_a_bigint_or_nullable_changes_no_view_s_or_table_s_meaning`.
- **Cost.** A refresh reads each of a table's queries once more.
