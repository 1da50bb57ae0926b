# B5157. `REPAIR TABLES` failed while a temporary table hid a lasting one

- **Found by** a model that tested the clients.
- **How it showed.** Every try gave 40001, with no other session.
- **Cause.** The hidden table was known by the alias that queries have for it.
- **Fix.** A version knows its own name and lifetime. The alias exists only in the text of a query.
- **Test.** `refreshed_tables::a_repair_reaches_a_table_that_a_temporary_one_hides`.
