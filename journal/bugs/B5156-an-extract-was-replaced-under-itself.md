# B5156. An extract was replaced under itself

- **Found by** a model that tested the clients.
- **How it showed.** With the extract set, the advised `CREATE OR REPLACE EXTRACT` succeeded, and still had too many rows. A wider cohort silently got only the earlier patients.
- **Cause.** Its query was read under the extract that it replaced.
- **Fix.** The statement is refused, and says to `RESET extract`. To read it outside the extract would break the rule that a set extract holds for every new table.
- **Test.** `refreshed_tables::an_extract_is_not_replaced_under_itself`.
