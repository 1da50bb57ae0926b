# C1130. A data frame showed no suppression

**How it showed.** After `SET small_cells = 'suppress'`, pandas gave an empty frame for 287 patients, with no warning. With the `SET` in the query's
text, as the error advised, psycopg gave the result of the `SET`, and pandas failed.

**Cause.** The proxy told of suppression in a notice, which drivers drop or log. And it answered each statement of a text, while psycopg shows the first.

**Fix.** `'mark'` suppresses in the same way, with the same circuit. The client then adds the columns `masked_cells` and `rows_left_out`, and a row of NULLs if there is no other
(`operators/src/result/marks.rs`). It reads only the masks that it was already given. The error advises `'mark'`. The proxy takes a query and the query settings before it as one command.

**Options.** Changing `'suppress'` would break programs that count columns. A last row in every answer would turn pandas' integers into floats, and pass for a NULL group.
A `WARNING` is dropped as a notice is. JDBC cuts a text at each semicolon before the proxy sees it, so the error's hint says to execute the `SET` apart there.

**Test.** `the_advice_of_a_withheld_answer_shows_every_client_what_is_suppressed` in `trefoil/tests/postgres.rs`. Each client takes the advice from the error's own text.
