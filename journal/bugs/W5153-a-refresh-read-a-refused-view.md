# W5153. A refresh read a view that is itself refused

- **Found by** a model that tested the clients.
- **How it showed.** After a table under `SELECT *` was replaced with its columns in another order, a refresh put codes among the patients.
- **Cause.** Only the sources whose own text had changed were checked.
- **Fix.** [A table keeps its statements](../tables-as-versions.md), and a refresh binds them with every check of a creation.
- **Test.** `refreshed_tables::a_refresh_reads_no_view_that_is_refused`.
