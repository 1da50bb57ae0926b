# W3343. A text with a syntax error was committed in part

- **Found by.** A model that tested the clients.
- **How it showed.** One message had a `TRUNCATE`, a `COMMIT` and a mistyped `INSERT`. The proxy left the table empty, where PostgreSQL changes nothing.
- **Cause.** Each statement was read only when its turn came.
- **Fix.** Every statement of a message is parsed before any runs, with no regard to the session (`proxy/src/command.rs`), and what runs is the parsed form. The queries in them go through the planner's parser and those of its checks that need no table (`sql/src/bind/syntax.rs`).
  A statement that Trefoil has no grammar for, such as `UPDATE`, stops its message too, since nothing could tell it from a slip.
  The parser serves many dialects. A list of their forms was never complete, so only the nodes of an allow-list pass (`sql/src/bind/known.rs`). A form of PostgreSQL's that Trefoil lacks may stop its text too, which changes nothing.
  PostgreSQL's own parser would refuse Trefoil's statements and spellings.
- **Test.** `postgres::a_syntax_error_stops_all_of_its_text`, with 87 slips and 12 texts without one, beside PostgreSQL, `another_dialect_s_clause_stops_all_of_its_text` and `another_dialect_s_type_stops_all_of_its_text`. `sql/tests/parse.rs` checks that what is answered passes.
