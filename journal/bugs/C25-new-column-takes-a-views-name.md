# C25. A new column took over a name in a view

**How it showed.** By reading: in `... FROM t WHERE EXISTS (SELECT 1 FROM u WHERE age > 60)`, `age` is `t`'s until `u` gains such a column. The view
then meant `u`'s, with no word. PostgreSQL binds a view's names once.

**Cause.** The check of C14 looked only at views with `*` or `NATURAL`.

**Fix.** Every view records its tables' columns. It is refused, until it is made again, once one of them has a new column whose name it uses.
Views of earlier releases have no such record.

**Test.** `a_new_column_does_not_take_over_a_name_in_a_view` in `proxy/src/views.rs`.
